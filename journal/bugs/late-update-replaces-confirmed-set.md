# A late proxy-set update overrode a later update to the current set

**Found by:** a model that tested delayed operator requests.

**How it showed:** An update's request was delayed. The operator then updated to the current set,
which succeeded. The delayed request committed afterwards.

**Cause:** An update to the newest set returned without recording an action, so the earlier request
was not stale. At a terminal, the command even stopped after the preview.

**Fix:** Such an update records an action on the table of proxy sets, and the command always sends it.

**Cost:** One etcd write.

**Test:** `test_late_update_does_not_replace_a_confirmed_proxy_set` in
`tests/admin/test_request_authorization.py`.

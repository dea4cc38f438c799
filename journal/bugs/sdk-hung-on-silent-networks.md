# The SDK hung on a silent address or network, and never passed some proxies

**Found by** models that tested the clients and that read other projects' bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| With dropped IPv6, each new connection took 120 s | urllib3 tries a name's addresses in turn, each for the connect timeout | The addresses race, 0.25 s apart. The name lookup has a timeout too |
| With five silent nodes, `--retry-seconds 5` lasted 54 s, and `validate` over 120 s | Every endpoint got a turn whatever the deadline, each with a longer timeout, which the next call inherited | Near the deadline, the untried endpoints are probed at once. The timeout grows only within the remaining time, and a failed call leaves it unchanged |
| A size limit that closes the connection or answers 403 stopped every upload | Only 413 and a stall reduced the chunk | So does any refusal by a proxy, and a failure after which the node has no further byte |
| An image server's redirect ignored `NO_PROXY` | One pool served all redirects | Each URL selects its own |

**Options.** The probe's timeout cannot serve as the connect timeout: urllib3 also applies that to sending the
body, so slow links would fail, and each connection would still lose 2 s. Probing all endpoints after the first
silent one would move a failed node's sites to the fastest node, instead of spreading them.

**Cost.** A call still exceeds `retry_seconds` by its last attempt and one probe. One cut before a chunk's
first byte makes the rest of that upload use smaller chunks.

**Tests.** `tests/client/test_silent_networks.py`, `test_chunks_shrink_below_a_size_limit_without_413` and
`test_redirect_to_a_host_in_no_proxy_bypasses_the_proxy`.

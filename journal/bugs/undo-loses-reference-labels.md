# Undoing a proxy-set update lost reference labels

**Found by.** A model that tested the operator's tools.

**How it showed.** In one round, 200 images got reference labels, an update withdrew 150 of them,
and a second update undid it. Only 50 labelled images remained.

**Cause.** The undo recovered labels only from the open round's set, which it recognized by a digest
under the newest secret. Labels of the same round were not in it, and a key rotation changed the
digest.

**Fix.** The first update of a round records in `LABEL_ORIGIN` which labels it converted, and keeps
their record. Later updates of that round convert from those. Setting or clearing the labels
[replaces the origin](undo-revives-cleared-labels.md).

**Cost.** One record.

**Test.** `test_undo_returns_the_reference_labels` in `tests/admin/test_proxy_set_recovery.py`.

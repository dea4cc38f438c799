# Two nodes lost saved uploads although one disk was intact

**Found by** a model that tested the core.

**Symptom.** On two nodes, one byte worker hung while three sites uploaded. After the other node's disk
was erased and declared lost, two uploads were gone, and the round could never be published.

**Cause.** With N = 2, f is 0, so one synced copy counted as durable. `node declare-lost` promises
nevertheless that either disk suffices. Teachers and archives had the same single copy.

**Fix.** `Membership.copy_count` is 2 on two nodes, and `Layout.is_durable` derives from it. That one
number governs uploads, teachers, archives and the completion of a change of the nodes. The stored
layout is unchanged.

That caused a regression, which a model that tested the fix found. After a growth to three nodes, an
unfinished round still needed both of its two, so one dead node stopped publication and its own removal.
Such a round now gains the third node as soon as that is active. Two full copies are a valid layout on
three nodes, so no upload moves.

**Cost.** On two nodes, one full disk refuses every upload and stops publication, and a hung worker delays uploads until it
is replaced. An upload that 0.3.0 saved with one copy keeps one copy.

**That cost must stay.** With one disk full, a receipt can rest on only the other. If that one is then
lost, the upload is gone although one disk is intact, which is this bug. A node cannot know beforehand
which disk will fail. One of two nodes is also no minority, so nothing promises service without it.

**Tests.** `faults/test_two_nodes.py` fails on 900b096, and `storage/test_layout.py` covers every set of
holders. The finder's script passes.

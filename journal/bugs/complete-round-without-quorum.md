# A round that must close can replace the trusted labels with none

**Found by:** a model that tested the fixed close.

**How it shows:** Every active site has a receipt, but too few votes count for any cell. Or the operator
has set `round.min_uploads` below the quorum, and only that many sites upload by the deadline. The
version has no trusted label. Earlier versions stay available by number.

**Why no fix is possible:** The manual promises that both rounds close, that a saved upload counts in
its round, and that a cell without enough counted votes is withheld whatever earlier versions held.
Each way to keep the labels breaks one of these:

| Option | Result |
|---|---|
| Keep the round open | No site of a complete round can upload again, so only an operator ends the wait. A low `round.min_uploads` would have no effect |
| Abandon the round, or close it without a version | Saved uploads count in no round, although no operator asked for that. Labels of sites that were suspended for poisoning them would stay the latest |
| Publish the previous labels again | The version has labels for which no quorum voted |

**The one exception stays.** [While suspended sites have saved uploads](resume-remedy-loses-labels.md),
a complete round without a quorum waits for the operator. By the table, no behaviour both closes it and
keeps the labels. A wait of one window would only delay the empty version. This is the only case in
which a command can still give the round its quorum, and only an operator's suspensions lead to it. So
the fix keeps the labels, at that cost in availability.

**Test:** `test_complete_round_without_a_quorum_keeps_the_trusted_labels` in
`tests/admin/test_round_quorum.py` is expected to fail.

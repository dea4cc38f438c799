# An operator token alone could weaken privacy

**Found by** a model that compared the documents with the promises.

**Symptom.** A token could make one site leave, which is the largest known leak. It could enrol any
sites before the first upload, and select uploads by closing or abandoning a round. It could rotate a
site's token and read its receipts, whose SHA-256 gives a score to someone who knows all the others.

**Cause.** By design, a token could change 15% of the sites, and everything before the first upload.

**Fix.** Every change of a site, and every close or abandonment by command, needs the cluster key.
So do the nodes, the reference labels and the proxy set before the first upload, and a lower
`limits.*` setting, which can cut off the sites with slow links. The count of changed sites and the
list of site tokens that were issued without the key are deleted. The client records a privacy event
only for a close before the window, so other closes need no writable cluster directory.

**Left to a token.** A pause keeps a round open, so it can add late uploads but remove none. The
round after it still has at least half a window. Raising `min_contributors` withholds more labels,
which tells how many sites voted on a cell, but not which.

**Rejected.** A token that revokes a site and pauses the rounds in one step still causes the
departure, only later. Hiding earlier receipts from a rotated token would keep the real site from
learning whether an interrupted upload was saved. A salt in the digest needs a new upload format.

**Cost.** A program that changes sites or ends rounds with a token alone now needs the cluster
directory. A leaked site token works until the key is at hand; a pause keeps its uploads
unpublished. The commands of 0.3.0 record every close as an early one, which can only overstate the
privacy loss after a restore.

**Tests.** The `test_token_alone` tests of `tests/admin/test_stolen_credentials.py`, and
`tests/admin/test_authorization.py`.

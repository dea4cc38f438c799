# Receipts at rest, and idempotency keys for ever

## The problems

- A site's last 64 keys were kept in etcd. A retry after 64 later uploads was saved again, so it
  counted in two rounds.
- A retry into an abandoned round returned the receipt with no sign that it counts nowhere.
- A receipt holds the SHA-256 of the body, so a stolen disk confirmed a guessed upload. Encrypting
  that member alone is not enough: the signature covers it and the public key is public, and a site
  may derive its idempotency key from the body.

`tests/server/test_receipts.py` fails on 039d992 for each of the three.

## Decision

The whole signed receipt is encrypted, in etcd and in the archive, and served as its original bytes.
Beside it is a keyed digest of the site's name and the idempotency key. A key is looked up in the few
rounds that etcd holds, then in an index of the archived ones. The per-site history is gone, which
also takes about 2 kB out of every commit.

The index is a list of sorted runs, merged when a round is archived, in the same transaction. A run
has at most 2^20 entries of 16 bytes, so 600 sites add five full runs a year. The digests are
uniform, so a lookup reads one range of each run and needs no fence pointers. [Longer runs](twenty-thousand-sites.md#the-idempotency-index) supersede that limit.

| Option | Why not (by calculation; none was built) |
|---|---|
| Every key in etcd | 5.3 million keys a year, in every node's mirror |
| Refuse a key that is not in the history | A new key and a forgotten one look the same |
| One key file per archive page | 68 more reads per upload each year |
| A Bloom filter in memory | Grows without bound, and still needs an exact index behind it |

The order matters. The gateway first lets etcd decide and then searches the index. In the other
order, a round can be archived between the two steps and be in neither.

## Migration

Format 1 is converted once, before any node serves (`server/migration.py`). A conversion in the
background was rejected: until it ended, old keys would be unknown, and the deletion rule for blobs
assumes that an archived round gains no new references. Digests that format 1 wrote stay in
etcd's log and free pages until the node [erases them](bugs/digests-of-format-1.md).

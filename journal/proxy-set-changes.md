# Changing the proxy set

**Problem.** The proxy set was a constant in `node.toml`, and every structure referred to images and
findings by position. One new image needed a new cluster and new credentials for every site.

## Keys

Each image and finding gets a permanent number, in the order of addition. A set is its IDs plus the key
of each row. The mapping between any two sets is then one array lookup, with no chain of successors.
Rosters, exclusions and the secret pool refer to keys, and the keys of the first set are its positions,
so nothing that 0.1 stored needed a migration.

| Alternative | Why not |
|---|---|
| Rewrite rosters and exclusions at the update | Thousands of records do not fit one transaction, and a round of the old set is still open |
| A pool by position | Every reordering would expose another 1% of the images for ever |
| Allow a withdrawn image back, and charge its first release | The ledger is one worst case for all cells, so one image would cost every cell a second surcharge |
| Let the command compute the mapping | A wrong mapping through the API would attach state to other images. The node matches the IDs with pyarrow, imported on use |

Range images stay positional, because they are part of the upload format. The command counts the newly
exposed ones. A shuffle with a 21st finding, which halves the blocks, took 1,000,000 images from 1.6% to
4.6%. It does not count the images that join the pool: repeated previews would locate the pool.

## Who converts an upload

Any row may come last, so the gateway cannot stream an upload of another set. It encrypts the body to
disk and reorders it afterwards, one at a time. The first version left all conversion to it, to keep the
SDK's bodies and idempotency records unchanged. But after an update every site has such an upload:

| Server CPU for one upload, 3 nodes, 20 findings | Round's set | Converted by the gateway |
|---|---|---|
| 1,000,000 images | 0.4 s | 1.3 s |
| 6,000,000 images | 2.3 s | 7.7 s |

These are single runs on a busy machine, with shuffled rows. So the SDK converts, and the gateway only
serves HTTP clients and uploads that a round's close overtakes. An unresolved upload is rebuilt on its
recorded set first; otherwise its retry would get a new key and count twice.

## Where acceptance is stored

Superseded: the caller now [names the set of an array](named-array-order.md).

In the state directory, a lost directory or a second machine would silently adopt the new order with
old arrays. So the cluster stores it, and the SDK repeats it if a restore lost it.

The SDK of 0.1 labels any array with whatever `GET /v1/proxy-set` says, so after a pure reordering its
uploads would be wrong without an error. It sends urllib3's default `User-Agent`, and gets the accepted
set for that. Its downloads then fail until it accepts. Serving it a converted, re-signed manifest was
rejected: an upgraded site would present that manifest, and the cluster would take it for a fork.

## A read-only node directory

From inside a node, a first start and N unmounted volumes look the same, so the permission must be
consumable. A token with an expiry would rest on a clock, and a start flag would stay in the container's
definition. The token is now accepted on the data volume too, and only where it can be deleted.

The image IDs are a replicated blob. For the first set a node reads a small file in its directory, or
the cluster directory's, or derives a synthetic set; otherwise `proxy-set update` sends them.

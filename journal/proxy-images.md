# Distributing the proxy images

## Problem

A proxy set had IDs without digests, and its location was free text. In a trial, `petrel check` said "verified" and "Ready to take part" with no image present. At 1,000,000 X-rays of 1,024 pixels, each site needs about 368 GB, which the nodes should not serve.

## Decisions

**The site-facing certificate authority signs the index.** The nodes' signing key was the obvious choice, but it is valid only for a range of rounds. Either a leaked, retired key could sign an index, or every rotation would need a new signature. The cluster key is unknown to sites, and a restore replaces it. The authority's key survives both, and no node has it, so a node cannot direct sites to images that probe their models.

**There is one index, keyed by image ID.** One per proxy set would have had to follow undone updates and restores. A site fetches the index's images that the newest set has. Of the cluster's statement and the one in its directory, it uses the later, so a restore cannot bring a replaced image back.

**A site never parses a tar file.** The index has each image's byte range. That removes links, devices and escaping member names as a class, and lets a later fetch request single images. From a server that ignores `Range`, the site reads each affected shard once.

**Sites get plain files.** Keeping the shards would save the creation of a million files, but a site's own trainer expects paths.

**A repeated fetch hashes every file.** A cache of sizes and times would be faster, but would never repair the damaged image whose error message recommends a fetch. Files are therefore not synced either. On a real set, a repetition costs one read of the directory.

**A hash of the IDs selects the shards' boundaries,** and a shard is named by its digest. With a fixed count per shard, one added image would change every later shard.

**Some member names are escaped.** WebDataset ends a sample's key at the first dot, so DICOM files that are named by their UIDs would merge into one sample, and files without a suffix would be skipped.

## Measurements

`benchmarks/proxy_images.py --images 100000`, with files of 500 bytes, on three cores of a heavily loaded machine. The variants ran alternately, only twice each.

| Variant | `create`, s | `fetch`, s |
|---|---|---|
| **Eight processes** | 8.4, 9.5 | 11.1, 11.0 |
| Eight threads | 27.7, 18.8 | 24.2, 21.3 |
| Processes, with all temporary files in one directory | 9.4, 8.1 | 17.3, 19.0 |

The first version used threads, because hashing and I/O release the interpreter lock. That guess was wrong for small files: eight threads packed in 18.7 and 21.7 s what one thread packed in 8.4 and 7.9 s. Processes have a starting cost, though: an unchanged `create` took 5.9 s with them and 3.3 s with threads. So jobs of up to 10,000 images keep threads; that threshold is an estimate.

The first fetch of 1,000,000 files took 112 s, with 191 s in the kernel. Linux serializes renames between directories, so the temporary file moved beside its destination. One run then took 76 s, with 81 s in the kernel.

`tar` packs those 100,000 files in 1.1 s, without digests, so Python's overhead per file leaves room. We stopped here, because real images are limited by bytes: files of 368 kB were packed at 370 MB/s and fetched at 400 MB/s, above a hospital's link.

# Membership and placement

## Problem

A saved upload recorded its holders and k, but N and f came from the running node's `node.toml`. With
the same five holders, changing N from 5 to 7 changed the computed placement of 62 of 77 stripes. One
integer was a node's identity, its position in the ring and its index in a list.

## Decision

A round embeds an immutable `Membership` when it opens, and one pure `Placement` derives owners,
successors and stripes from the order of its node IDs. Transactions take the copy count from the
round, and count only its members.

- **Embedded, not referenced by version.** It has under 100 bytes, and an archived round then needs no
  other record.
- **f is derived, and there is no separate set of voters,** unlike the design review's proposal. Every
  node votes, and the promise is any minority.
- **`Layout` stays in `storage/`.** It adds byte offsets and the erasure code to `Placement`'s answer.
- **Migration.** Rounds of 039d992 get the IDs 0 to N - 1 from `node.toml`, which gives their old
  layouts; a test pins those.

[Changing the nodes](node-changes.md) builds on this.

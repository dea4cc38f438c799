# Open requests were answered after their token's revocation

**Found by** a model that recorded clients while it cut nodes off. Another found the last three
places by reading.

**How it showed.** A long poll that timed out on an isolated node got 200 and a superseded version,
seconds after the majority had revoked its token.

**Cause.** Each request was checked against a read that began after its *arrival*, however long it
had waited since.

| Request | Fix |
|---|---|
| A poll that expires | A read that begins after the expiry. Expirations are batched, and share it |
| The start of an upload that waited in the queue, and ends in an error or an earlier receipt | A new read |
| A chunk that does not complete its upload | The shared read must be at most 1 s old at the chunk's end |
| A download, which continued for as long as the client read | The node watches its mirror, and aborts the connection when the token disappears |

**Not chosen, by reasoning.** A new read after each chunk would add up to 0.4 s while reads are paced,
and the SDK enlarges only chunks that take under 0.5 s. So for 1 s after its isolation, a node may
still report the offset of a chunk that began earlier. That saves nothing. A poll that a new version
releases needs no new read either: the mirror has just received every earlier revocation.

**Downloads on an isolated node** went on, as it cannot learn of a revocation. A download now needs a successful read
every 5 s, which it shares with all other requests, and is aborted if none succeeds within 15 s. A read before each block
was rejected by reasoning: every election would then cut all downloads. So an isolated node sends for at most 20 s. The
cost is that a longer outage cuts valid downloads too, which the SDK continues with a range.

**Cost.** One read per batch of expired polls, and one task per download or shared download. Neither
was measured under load.

**Tests.** `tests/server/test_open_request_tokens.py`. The queued start has no test of its own.

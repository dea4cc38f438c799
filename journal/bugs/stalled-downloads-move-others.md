# Stalled downloads made a node move the others

**Found by** a model that tested the changes for speed on real nodes.

**How it showed.** One token's ten stalled downloads made a node [move](../download-scheduling.md) all others. A site that
could reach only that node lost 6 s, in four of four downloads.

**Cause.** The node's backlog was the median of all downloads' remaining times, whatever delayed them.

**Fix.** A download does not count, and does not move, if it waited for its receiver's window for most of the last half
second, which the kernel measures. That cannot show a slow link at the site, so each token also counts only once. Nothing moves
unless eight tokens count.

**Rejected, without a measurement.** Counting a stalled download as finished would let stalled ones hide a real backlog.

**Limit.** Eight tokens behind slow links, if they are most of a worker's downloads, still look like a slow node.

**Tests.** `test_downloads_that_do_not_wait_for_the_node_move_no_other`. `test_node_behind_its_peers_ends_only_movable_downloads`
had used stalled readers to put a node behind, so it asserted the bug. The kernel now paces that node's connections instead.

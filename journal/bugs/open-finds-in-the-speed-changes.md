# Three open finds in the changes for speed

**Found by** two models that tested those changes on real nodes. None is fixed, and none loses data or gives a wrong label.

| Find | Cause | Fix to try | Expected-to-fail test |
|---|---|---|---|
| Four of nine nodes were paused during an upload. The SDK resumed after 74 s, and the round closed after 61 s (one run; three of seven took 56 s) | The SDK asks one other node whether the gateway is gone, and waits 30 s if that is paused too. Each further node costs 12 s or more. The close waits for the longer of 60 s and 10 s per node | Ask all other endpoints in turn, and add the two delays | `test_site_of_a_silent_gateway_has_time_to_pass_the_other_silent_nodes` |
| Beside ten slow or stalled downloads, 20 MB over 80 ms took 4.7 to 5.2 s on an idle link, against 1.1 to 1.4 s before the [send windows](../download-scheduling.md) | The count of open downloads switches the windows on, and a window settles near the largest buffer that a process may set | No limit while the round trip shows no queue. It needs the experiment with saturated links again | `test_download_without_a_queue_has_no_limit` |
| One token's ten stalled downloads made a node move all others. A site that could reach only that node lost 6 s, in four of four downloads | Stalled downloads count toward the node's backlog | Count only the bytes that wait for the node's link | None |

The first remains from [the close's delays](close-adds-delays-by-cause.md). The other two are regressions. We kept the
windows and the moves, because every site of a large round waited longer without them.

A third model tested the publication, and found nothing: 22 teachers were right under killed and paused nodes and
workers, a slow CPU, small caches, two tasks and partial rounds. It read that the back-off of early analyses overflowed
after 1,024 runs in one round; its exponent now has a limit, which has no test.

# The dashboard: problems first

## The problem

The first dashboard showed figures and left the diagnosis to the reader. Tried in a browser, it
misled in most states but the healthy one. At 390 px, the newest coverage bars were off screen. With
three of five nodes stopped, it showed a dimmed "5 of 5 ready". After a roster was repaired, it kept
the old count. Of 40 "sites that failed a check", 25 were honest sites that shared a model. Each poll
replaced the list of missing sites, which reset its scroll position.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who words a problem | The page and the CLI, each from the status; or the server | The server, in pure functions. `petrel status` prints the same list, and the tests need no failing disk. The page words only failed requests |
| What to show without a quorum | Let the browser probe every node; or ask the serving one | The serving one, at `/dashboard/reachability`. Probes would need cross-origin requests. A token cannot be checked without a quorum, so the route is public, and tells no more than `/readyz` on each node would |
| When to fetch the large documents | At every poll; on a timer; when they change | When the version, the round or `sites_checksum` changes. A timer would keep a repaired roster's old count |
| How to update the page | Replace what differs, and restore focus; or patch in place | Patch in place by key, in 40 lines. Open problems, selected text and scroll positions need no code of their own |
| Charts | A library; or SVG paths | Paths in a stretched `viewBox`, with the labels in HTML, so a chart fits any width without measuring it |
| Better or worse | Against the previous version; the first one; the median of the earlier ones | The median. One noisy version does not flip it, and a slow decline still shows |

Only the chosen options were built.

## Wrong first attempts

- The mean AUROC was over the findings that had one in each version. In the first screenshot,
  withholding a finding with a below-average score raised the mean from 0.851 to 0.855, and the page
  counted that as an improvement. Every version's mean is now over the same findings.
- That left the same error within a finding whose difficult cells were withheld. Each version now records
  its change on the cells that it shares with the previous one, and the page adds these up.
- A hung node left its last status on the page for 23 s: the poll's interval, the request's timeout and
  the probe's. The timeout must outlast a slow but healthy status, so the probe now starts after 1 s.
- The status computed the current rosters' quorums at every poll. With 1,000 sites, 20 findings and
  varied rosters, that was 104 ms of a node's CPU per request, as the mean of 20 on a busy
  machine. Cached until the enrolment changes, it is 14 to 18 ms, with a body of 15 kB.
- One failed request for a history turned the whole page into an outage, and hid the problems that
  the status had just reported. Now only the status can do that.
- A hidden tab did not poll, so its title kept saying that nothing needed action. It polls once a
  minute.
- A withheld version was a short amber bar, which was easy to miss among 24. It is now an outline.

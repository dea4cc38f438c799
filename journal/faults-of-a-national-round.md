# Lost regions and 20,000 sites on 27 servers

## The question

One machine cannot fill the links with gigabytes per node, so it cannot answer these:

1. Does the tail of the shards end, now that each goes to a node that has its rows?
2. What does a region cost that is lost just after the close, stays away for a round, returns in a burst, and is lost again at the peak?
3. Do nodes still take healthy peers for unreachable?
4. What breaks with 20,000 sites?

The machines are those of the [previous run](time-of-a-national-round.md): fewer than 27 servers cannot store a round without a region.

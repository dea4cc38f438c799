# Silent faults on 27 servers

## The question

The [earlier runs](faults-of-a-national-round.md) only killed nodes, whose peers then get a reset at once. One machine has neither the full links
nor the delay between regions, so it cannot answer these:

1. What does a coordinator cost that is paused at the close?
2. What does a region cost that is cut off at the peak of a burst, and returns in the same burst?
3. Does the present code survive the loss of all nodes in a burst, and a node's death in a scan?

Fewer than 27 servers cannot store a round without a region.

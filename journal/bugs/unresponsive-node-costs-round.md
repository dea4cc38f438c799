# An upload that began at a paused node missed its round

**Found by** a model that tested the core, as a lead.

**How it showed.** The SDK began an upload 2.5 s before the deadline, at a paused node. It reached another node 4 s
later, after the close. With a killed node or no fault, the upload counted.

**Cause.** The close waited only for registered attempts, and a paused node registers none.

**Fix.** The close waits 10 s while a voter neither reports nor refuses connections. After its outage, the node itself
reports that delay for another 5 s. A stopped process costs a site no time, so it still delays nothing.

**Cost.** While a node is paused, cut off or without power, a round that lacks a site closes 10 s after its deadline.
A node that only the sites cannot reach is not noticed.

**Test.** `test_close_waits_for_a_failover_from_a_paused_node_without_attempts` in `tests/faults/test_lost_time.py`
failed before the fix. The SDK's upload now counts with a paused node, and with a link that is down for 8 s.

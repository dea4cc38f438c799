# An agent that started during an outage never distilled

**Found by** a model that tested the clients.

**Symptom.** A site whose labels suffice for no finding failed every step with "every value is
empty or NaN", if its agent had started while the cluster was down. A new agent also accepted an
unmapped label column then.

**Cause.** The command chose the download-only mode, and checked the columns, once at its start, and
only if the cluster answered.

**Fix.** That choice is deleted. In each round in which the learner has no vote, the agent waits for
the teacher instead, and `health.json` says why. So a site also starts to vote once late images or an
added finding allow it. The columns are checked at each read until the first start has succeeded.

**Cost.** Such a site verifies its best checkpoint once a minute instead of once a round.

**Test.** `tests/learner/test_start_in_outage.py`.

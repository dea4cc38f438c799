# In partial rounds, a slow agent neither voted nor distilled, and reported no problem

**Found by** a model that tested the clients.

**How it showed.** A learner scored the whole set in 1.5 rounds. It got 8 receipts and teachers in 12 whole rounds, and 1 in 12 partial ones.

**Cause.** The agent discarded its scores whenever the round's part had changed, even if they covered the whole set. It then predicted again at once.

**Fix.** Scores on the whole set are kept. After a missed part, the agent warns in its log and health file, and after every second one it distills the latest teacher.

**Two regressions.** The first fix distilled after every miss. A model that tested it gave a learner half a round to predict and half to distill, so
each prediction straddled a close: 1 receipt in 10 rounds, against 7 before. That distillation also counted as a finished round, so `--rounds 1` exited without a vote.

**Tests.** `tests/agent/test_slow_predictions.py`.

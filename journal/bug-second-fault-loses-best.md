# A damaged checkpoint and a second fault lost the intact model in best/

**Found by** a model that tested the clients' fixes. The best checkpoint was damaged but still loaded.

**Causes.** One error of the learner on `best/` counted as damage, so the checkpoint replaced it. With new
validation data or a noisy `evaluate`, neither copy had the recorded score, so the repair did nothing, and
the damaged checkpoint then lost its rank.

**Fix.** A copy counts as damaged only after two errors. If neither has the recorded score, the one with
the higher score replaces the other.

**Cost.** If damage raises the score just as the validation data changes, the damaged copy is kept.

**Still open.** If `best/.petrel-checkpoint` is damaged too, the agent replaces `best/`, because it could
hold a retracted model. Identifying it by its recorded score is untried.

**Test.** `test_intact_best_survives_a_damaged_checkpoint_and_a_second_fault` in
`tests/agent/test_agent_directory.py`. Its case `empty_marker` is expected to fail.

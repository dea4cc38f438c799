# A damaged checkpoint and a second fault lost the intact model in best/

**Found by** a model that tested the clients' fixes. The best checkpoint was damaged but still loaded.

**Causes.** One error of the learner on `best/` counted as damage, so the checkpoint replaced it. With new
validation data or a noisy `evaluate`, neither copy had the recorded score, so the repair did nothing, and
the damaged checkpoint then lost its rank.

**Fix.** A copy counts as damaged only after two errors. If neither has the recorded score, the one with
the higher score replaces the other.

**Cost.** If damage raises the score just as the validation data changes, the damaged copy is kept.

**A damaged number.** If `best/.petrel-checkpoint` was damaged too, the agent replaced `best/`, because it
could hold a retracted model. It now takes the number from `state.json` and `report.json` if they agree:
one is written before `best/` changes, and the other after. The recorded score would not do, since a
retracted model can have the same score, and new validation data changes it. The file also has the number
twice, because one flipped bit gave another valid number. Release 0.3.0 copies `best/` again when it reads
that form.

**Test.** `test_intact_best_survives_a_damaged_checkpoint_and_a_second_fault` in
`tests/agent/test_agent_directory.py`. `test_retracted_model_leaves_best_although_its_number_is_damaged`
checks that an outdated report keeps no retracted model.

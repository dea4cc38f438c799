# An agent or a curl site used the wrong proxy set, or stopped voting

**Found by** models that tested the built-in learner and the clients.

**Symptoms.**

1. A download-only agent returned to the set of its enrolment at the second update, and `best/` lost a
   finding. Once those images were withdrawn, it could not start.
2. One manual upload on a new set moved an agent whose learner returned arrays in the earlier order, and the
   cluster published swapped findings.
3. After `set-images`, an agent that could reach only a mirror failed at every step.
4. Sites on the manual's curl procedure counted as abstaining on added images for ever.

**Causes.** The agent followed the set that the site had last scored, and selected a set only after its first
evaluation. A failed download of a new index was fatal, although the directory had a verified one. Nodes
changed a site's scored set only for a header that the procedure lacks.

**Fix.** The agent stores its set in `state.json`, and selects before any use. With `--model`, it takes the
newest set whose images it has, so a directory of 0.5.0 needs no stored set. With its own learner, only
`--proxy-set-id` moves it. A new index comes from the last fetch's mirror or the signed address, with one
attempt each; otherwise the earlier index stays, with a warning. A body's set is the scored set by default.
4-bit votes are the exception, because the 0.4.0 SDK converts them without naming their origin.

**Cost.** While the new index is unreachable, an agent scores the earlier content of a replaced image.

**Tests.** `test_restarted_download_only_agent_uses_the_newest_set_that_it_has_fetched`,
`test_upload_of_another_job_does_not_change_the_agents_proxy_set`,
`test_unreachable_new_index_comes_from_the_mirror_or_leaves_the_earlier_one` and
`test_curl_site_moves_to_the_proxy_set_that_it_uploads`.

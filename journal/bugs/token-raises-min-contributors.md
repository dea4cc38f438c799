# A token alone could make a teacher show where one site abstained

**Found by:** a model that tested the server's fixes.

**How it showed:** With eight uploads, a token set `aggregation.min_contributors` to 8. The next teacher
withheld the 50 images on which one site had abstained. No token may weaken privacy or isolate a site.

**Cause:** A higher minimum counted as safe, because it never publishes more labels. But the withheld
cells compare each vote count with a threshold that the token chooses.

**Fix:** Every change of `min_contributors` needs the cluster key. A token can still raise the noise,
which raises a quorum to at most half of the sites.

**Cost:** An operator without the key can no longer raise the minimum. A pause still needs only a token.

**Test:** `test_token_alone_cannot_make_a_teacher_show_the_abstentions_of_one_site` in
`tests/admin/test_key_proofs.py`. Two tests that needed any setting which a token may raise now use another.

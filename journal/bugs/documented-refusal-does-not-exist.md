# The API reference described a removed refusal

**Found by** a model that compared the documents with the code.

**Symptom.** `docs/http-api.md` said that an overloaded node refuses barely begun uploads with
`attempt_aborted`.

**Cause.** The text outlived the feature.

**Fix.** The two sentences are deleted.

**Cost.** None.

**Tests.** None, because no behaviour changed.

# The wait for a teacher's slices loses a cancellation

**Found by** a model that listed the known limits, by reading. The same pattern had [hung other code](../test-suite-cost.md).

**Symptom.** `TeacherAssembly.wait_for_slices` returned normally if it was cancelled within two iterations of the event loop after a slice arrived, so its cancelled caller went on. This was reproduced on the class, and not in a cluster.

**Cause.** On Python 3.11, `asyncio.wait_for` prefers a result to a cancellation that coincides with it.

**Fix.** The wait uses `asyncio.timeout`, at no cost. It was the product's last call of `asyncio.wait_for`.

**Test.** Three of the four cases in `tests/server/test_teacher_assembly.py` failed before the fix.

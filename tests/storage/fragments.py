"""Writing and listing the fragments of a store, from outside a node."""

from petrel.storage.fragment_log import FragmentLog, build_runs
from petrel.storage.fragment_store import AttemptKey


def write_fragments(store, writes):
    """Each of `writes` is an attempt, an offset and a fragment. Each call starts a new segment."""
    FragmentLog(store).append_runs(build_runs(writes))


def list_attempts(store):
    return {
        AttemptKey(key.round_number, attempt_id, key.task)
        for key in store.list_rounds()
        for attempt_id in store.load_index(key).list_attempts()
    }

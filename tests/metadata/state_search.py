"""Breadth-first search over every reachable state of a model."""

from collections import deque


class InvariantError(Exception):
    """The message ends with a shortest sequence of actions that breaks the invariant."""


def explore_states(initial_states, list_successors):
    """Return all reachable states. `list_successors(state)` yields (action, state)."""
    parents = dict.fromkeys(initial_states)
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        try:
            for action, successor in list_successors(state):
                if successor not in parents:
                    parents[successor] = (state, action)
                    queue.append(successor)
        except InvariantError as error:
            actions = []
            while parents[state] is not None:
                state, action = parents[state]
                actions.append(action)
            raise InvariantError(f"{error} after {actions[::-1]}") from None
    return parents.keys()


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])

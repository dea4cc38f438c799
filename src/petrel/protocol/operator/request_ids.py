"""The headers with which an operator's request takes effect at most once."""

REQUEST_ID_HEADER = "Petrel-Request-Id"
ACTION_COUNT_HEADER = "Petrel-Action-Count"
"""The number of operator actions that had committed when a node last answered the request."""

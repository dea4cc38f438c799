"""The cluster's creation, its nodes and the migration of its records."""

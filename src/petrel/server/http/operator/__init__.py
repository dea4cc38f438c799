"""The operator API, the dashboard and the metrics."""

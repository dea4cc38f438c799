"""The operator API. No document carries a prediction or a per-site statistic."""

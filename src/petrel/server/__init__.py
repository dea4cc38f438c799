"""The node: public API, peer API, upload pipeline, coordinator and background work."""

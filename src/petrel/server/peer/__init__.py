"""The peer API: transport, methods and membership view."""

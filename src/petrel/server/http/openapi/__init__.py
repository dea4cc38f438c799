"""The OpenAPI document of the public port, generated from the message types."""

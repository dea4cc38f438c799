"""The upload pipeline of a gateway, from body bytes to a receipt."""

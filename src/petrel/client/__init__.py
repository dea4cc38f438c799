"""The site SDK and the operator client."""

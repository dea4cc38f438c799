"""The site-facing HTTPS API."""

"""`petrel agent`: a site's unattended participation in every round."""

"""The methods of the peer API. Site data and per-site statistics cross it only as ciphertext."""

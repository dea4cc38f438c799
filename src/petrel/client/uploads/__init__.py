"""A site's upload, from its predictions to its receipt."""

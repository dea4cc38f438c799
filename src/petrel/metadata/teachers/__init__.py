"""Teacher versions: publication, histories, retraction and retention."""

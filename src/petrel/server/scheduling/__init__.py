"""What the coordinator observes before it extends or closes the open round."""

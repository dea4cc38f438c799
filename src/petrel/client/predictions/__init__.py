"""Reading predictions from arrays, tensors, tables and files, and checking them locally."""

from petrel.client.predictions.loader import Predictions, load_predictions
from petrel.client.predictions.options import InputScale, ReadOptions

__all__ = ["InputScale", "Predictions", "ReadOptions", "load_predictions"]

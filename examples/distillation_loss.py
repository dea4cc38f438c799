"""A PyTorch loss for a teacher with withheld labels."""

import torch
from torch.nn import functional


def compute_distillation_loss(
    logits: torch.Tensor, labels: torch.Tensor, is_published: torch.Tensor
) -> torch.Tensor:
    """Return the mean binary cross-entropy over the published cells, or 0 if there are none.

    Withheld labels are NaN and must be replaced before the loss. Masking only the loss gives a
    finite value but NaN gradients, because 0 * NaN is NaN.
    """
    targets = torch.where(is_published, labels, 0.0)
    losses = functional.binary_cross_entropy_with_logits(logits, targets, reduction="none")
    return (losses * is_published).sum() / is_published.sum().clamp(min=1)

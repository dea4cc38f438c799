"""`python -m petrel.learner.torch_export WEIGHTS_FILE OUTPUT_NAME WIDTH HEIGHT ONNX_FILE`.

Converts a Transformers model to ONNX. Standard output has the cause of a failure.
"""

import inspect
import sys
from pathlib import Path
from typing import Any

import torch
import transformers

from petrel.learner.graphs import create_session

MAX_MESSAGE_LENGTH = 400
MAX_RELATIVE_EXPORT_ERROR = 0.01


class SingleOutputModel(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, model: Any, output_name: str) -> None:
        super().__init__()
        self.model = model
        self.output_name = output_name

    def forward(self, pixel_values: Any) -> Any:
        return self.model(pixel_values=pixel_values)[self.output_name]


def load_pretrained_model(weights_path: Path, is_classifier: bool) -> Any:
    model_class = (
        transformers.AutoModelForImageClassification if is_classifier else transformers.AutoModel
    )
    model, report = model_class.from_pretrained(
        weights_path.parent,
        use_safetensors=weights_path.suffix == ".safetensors",
        trust_remote_code=False,
        output_loading_info=True,
    )
    if "pixel_values" not in inspect.signature(model.forward).parameters:
        raise ValueError(f"{type(model).__name__} is no image model")
    # Transformers gives missing weights random values. A backbone's pooler is not exported.
    missing_keys = [key for key in report["missing_keys"] if is_classifier or "pooler" not in key]
    if missing_keys:
        raise ValueError(f"the model's files lack weights such as {min(missing_keys)}")
    return model if is_classifier else getattr(model, "vision_model", model)


def export_model(weights_path: str, output_name: str, width: str, height: str, path: str) -> None:
    model = load_pretrained_model(Path(weights_path), is_classifier=output_name == "logits")
    shape = 2, model.config.to_dict().get("num_channels", 3), int(height), int(width)
    images = torch.randn(shape, generator=torch.Generator().manual_seed(0))
    model = SingleOutputModel(model, output_name).float().eval()
    torch.onnx.export(
        model,
        (images,),
        path,
        output_names=[output_name],
        dynamic_shapes=({0: "batch"},),
        dynamo=True,
        external_data=False,
        verbose=False,
    )
    compare_export(model, Path(path), images[:1])


def compare_export(model: Any, path: Path, images: Any) -> None:
    session = create_session(path)
    actual = torch.from_numpy(session.run(None, {session.get_inputs()[0].name: images.numpy()})[0])
    with torch.no_grad():
        expected = model(images)
    if expected.ndim == 3:  # The embedding does not depend on the order of the other tokens.
        actual, expected = (torch.cat([each[:, 0], each.mean(1)]) for each in (actual, expected))
    error = float((actual - expected).abs().max() / expected.abs().max().clamp(min=1e-4))
    if not error <= MAX_RELATIVE_EXPORT_ERROR:
        raise ValueError(
            f"the export's output differs from the model's by {error:.0%}; if the model masks "
            "patches at random, set mask_ratio to 0 in its config.json"
        )


if __name__ == "__main__":
    try:
        export_model(*sys.argv[1:])
    except Exception as error:
        print(" ".join(str(error).split())[:MAX_MESSAGE_LENGTH])
        raise

"""`python -m petrel.learner.torch_export DIRECTORY OUTPUT_NAME WIDTH HEIGHT ONNX_FILE`.

Converts a Transformers model to ONNX. As a process of its own, it returns PyTorch's memory.
Standard output has the cause of a failure.
"""

import inspect
import sys
from typing import Any

import torch
import transformers

MAX_MESSAGE_LENGTH = 400


class SingleOutputModel(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, model: Any, output_name: str) -> None:
        super().__init__()
        self.model = model
        self.output_name = output_name

    def forward(self, pixel_values: Any) -> Any:
        return self.model(pixel_values=pixel_values)[self.output_name]


def load_pretrained_model(directory: str, is_classifier: bool) -> Any:
    model_class = (
        transformers.AutoModelForImageClassification if is_classifier else transformers.AutoModel
    )
    model, report = model_class.from_pretrained(
        directory, trust_remote_code=False, output_loading_info=True
    )
    if "pixel_values" not in inspect.signature(model.forward).parameters:
        raise ValueError(f"{type(model).__name__} is no image model")
    # Transformers gives missing weights random values. A backbone's pooler is not exported.
    missing_keys = [key for key in report["missing_keys"] if is_classifier or "pooler" not in key]
    if missing_keys:
        raise ValueError(f"the model's files lack weights such as {min(missing_keys)}")
    return model if is_classifier else getattr(model, "vision_model", model)


def export_model(directory: str, output_name: str, width: str, height: str, path: str) -> None:
    model = load_pretrained_model(directory, is_classifier=output_name == "logits")
    torch.onnx.export(
        SingleOutputModel(model, output_name).float().eval(),
        (torch.zeros(2, model.config.to_dict().get("num_channels", 3), int(height), int(width)),),
        path,
        output_names=[output_name],
        dynamic_shapes=({0: "batch"},),
        dynamo=True,
        external_data=False,
        verbose=False,
    )


if __name__ == "__main__":
    try:
        export_model(*sys.argv[1:])
    except Exception as error:
        print(" ".join(str(error).split())[:MAX_MESSAGE_LENGTH])
        raise

"""Editing ONNX graphs: one input and output convention for every model, and the linear head.

The added operators mean the same in every opset from 7 on.
"""

import copy
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import onnx
import onnxruntime
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from petrel.learner import ModelError
from petrel.learner.class_heads import build_class_weights
from petrel.learner.sources import (
    CONFIG_NAME,
    PREPROCESSOR_NAME,
    Activation,
    ModelConfig,
    Preprocessing,
)
from petrel.protocol.label_types import MULTILABEL, LabelType

INPUT_NAME = "pixels"
"""float32 [batch, 3, height, width]: RGB in [0, 1]."""
EMBEDDINGS_NAME = "embeddings"
PROBABILITIES_NAME = "probabilities"
SOURCE_PREFIX = "source/"
BACKBONE_OUTPUT_NAMES = (EMBEDDINGS_NAME, "last_hidden_state")
ACTIVATION_OPERATORS = {"none": "Identity", "sigmoid": "Sigmoid", "softmax": "Softmax"}
FLOAT_TYPES = (TensorProto.FLOAT, TensorProto.FLOAT16, TensorProto.BFLOAT16, TensorProto.DOUBLE)
LUMA_WEIGHTS = (0.299, 0.587, 0.114)


class GraphBuilder:
    def __init__(self, prefix: str) -> None:
        self.graph = onnx.GraphProto()
        self._prefix = prefix

    def add_node(
        self, operator: str, *inputs: str | NDArray[Any], output: str = "", **attributes: Any
    ) -> str:
        """An array among `inputs` becomes an initializer. Return the output's name."""
        node_name = f"{self._prefix}/{len(self.graph.node)}"
        input_names = []
        for index, value in enumerate(inputs):
            input_names.append(value if isinstance(value, str) else f"{node_name}/{index}")
            if not isinstance(value, str):
                self.graph.initializer.append(numpy_helper.from_array(value, input_names[-1]))
        output = output or node_name
        self.graph.node.append(helper.make_node(operator, input_names, [output], **attributes))
        return output


def standardize_model(
    model: onnx.ModelProto, preprocessing: Preprocessing, activation: Activation | None
) -> None:
    """Give `model` the input INPUT_NAME, and one output [batch, value]. Raises ModelError.

    That is PROBABILITIES_NAME, or EMBEDDINGS_NAME if `activation` is None.
    """
    graph = model.graph
    output_names = [output.name for output in graph.output]
    preferred_names = (PROBABILITIES_NAME, "logits") if activation else BACKBONE_OUTPUT_NAMES
    output_index = next((output_names.index(n) for n in preferred_names if n in output_names), 0)
    onnx.compose.add_prefix_graph(graph, SOURCE_PREFIX, inplace=True)
    initializer_names = {initializer.name for initializer in graph.initializer}
    inputs = [value for value in graph.input if value.name not in initializer_names]
    if len(inputs) != 1:
        raise ModelError(f"it has {len(inputs)} inputs; expected one, for the images")
    before, is_channel_last = _build_input_graph(inputs[0], preprocessing)
    output = copy.deepcopy(graph.output[output_index])
    after = _build_output_graph(output, activation)
    for node in reversed(before.node):
        graph.node.insert(0, node)
    del before.node[:], graph.input[:], graph.output[:], model.metadata_props[:]
    graph.MergeFrom(before)
    model.ir_version = max(model.ir_version, 4)  # Before it, each initializer must be an input.
    if activation is None and len(output.type.tensor_type.shape.dim) == 4:
        graph.output.append(output)
        _check_feature_map(model, is_channel_last)
        del graph.output[:]
    graph.MergeFrom(after)


def _check_feature_map(model: onnx.ModelProto, has_channel_last_input: bool) -> None:
    """The rows and columns are the two axes whose ratio is nearer to the input's."""
    *_, height, width = (each.dim_value for each in model.graph.input[0].type.tensor_type.shape.dim)
    try:
        batch = np.zeros((1, 3, height, width), np.float32)
        shape = create_session(model.SerializeToString()).run(None, {INPUT_NAME: batch})[0].shape
        first_error, last_error = (
            abs(np.log(shape[axis] * width / (shape[axis + 1] * height))) for axis in (2, 1)
        )
    except Exception as error:  # ONNX Runtime's exceptions have no other common base.
        raise ModelError(f"ONNX Runtime cannot run it: {error}") from error
    if last_error < first_error or (last_error == first_error and has_channel_last_input):
        raise ModelError(
            f"its output has the shape {list(shape)}, with the channels last; expected [batch, "
            "channel, row, column], or export it with its global pooling"
        )


def create_session(model: Path | bytes) -> Any:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    options.log_severity_level = 4  # Errors are raised, and need not be logged too.
    return onnxruntime.InferenceSession(model, options, ["CPUExecutionProvider"])


def _build_input_graph(
    target: onnx.ValueInfoProto, preprocessing: Preprocessing
) -> tuple[Any, bool]:
    """Also return whether `target` has its channels last."""
    shape = [max(dimension.dim_value, 0) for dimension in target.type.tensor_type.shape.dim]
    is_channel_last = len(shape) == 4 and shape[1] not in (1, 3) and shape[3] in (1, 3)
    sizes = [shape[index] for index in (0, 3, 1, 2)] if is_channel_last else shape
    if len(sizes) != 4 or sizes[0] > 1 or sizes[1] not in (0, 1, 3):
        raise ModelError(
            f"its input has the shape {[size or 'any' for size in shape]}; expected "
            "[1 or any, 1 or 3, height, width], or the channels last"
        )
    batch_size, channel_count, height, width = sizes
    mixing = np.array([LUMA_WEIGHTS]) if channel_count == 1 else np.eye(3)
    scale, *statistics = preprocessing.get_normalization()
    mean, deviation = (mixing @ values for values in statistics)
    kernel = (scale * mixing / deviation[:, None]).astype(np.float32)[..., None, None]
    bias, element_type = -mean / deviation, target.type.tensor_type.elem_type
    if element_type not in FLOAT_TYPES:
        has_levels = np.allclose(scale / deviation, 255) and not mean.any()
        if element_type != TensorProto.UINT8 or not has_levels:
            raise ModelError(
                f"its input has the type {TensorProto.DataType.Name(element_type).lower()}; "
                "expected a float, or uint8 with do_rescale and do_normalize set to false in a "
                f"{PREPROCESSOR_NAME} beside it"
            )
        bias += 0.5  # The cast truncates.
    builder = GraphBuilder("input")
    name = builder.add_node("Conv", INPUT_NAME, kernel, bias.astype(np.float32))
    if is_channel_last:
        name = builder.add_node("Transpose", name, perm=[0, 2, 3, 1])
    builder.add_node("Cast", name, output=target.name, to=element_type)
    default_width, default_height = preprocessing.get_input_size()
    input_shape = [3, height or default_height, width or default_width]
    builder.graph.input.append(_describe_tensor(INPUT_NAME, input_shape, batch_size))
    return builder.graph, is_channel_last


def _build_output_graph(source: onnx.ValueInfoProto, activation: Activation | None) -> Any:
    builder = GraphBuilder("output")
    name = builder.add_node("Cast", source.name, to=TensorProto.FLOAT)
    rank = len(source.type.tensor_type.shape.dim)
    if activation is not None:
        name = builder.add_node(ACTIVATION_OPERATORS[activation], builder.add_node("Flatten", name))
    elif rank == 4:  # [batch, channel, row, column]
        name = builder.add_node("GlobalAveragePool", name)
    elif rank == 3:  # [batch, token, channel]: the class token, and the mean of all tokens.
        channels = builder.add_node("Transpose", name, perm=[0, 2, 1])
        mean = builder.add_node("Flatten", builder.add_node("GlobalAveragePool", channels))
        class_token = builder.add_node("Gather", name, np.array(0, np.int64), axis=1)
        name = builder.add_node("Concat", class_token, mean, axis=1)
    output_name = PROBABILITIES_NAME if activation else EMBEDDINGS_NAME
    builder.add_node("Flatten", name, output=output_name)
    builder.graph.output.append(_describe_tensor(output_name, [None]))
    return builder.graph


def serialize_head(
    head: NDArray[Any], findings: Sequence[str], label_type: LabelType = MULTILABEL
) -> tuple[bytes, bytes]:
    """Return the bytes to write before and after a standardized backbone, to add `head` to it.

    `head` is [embedding + 1, finding]. Protobuf merges concatenated messages and appends their
    repeated fields, so the backbone is copied without being parsed or held in memory.
    """
    prefix, suffix = onnx.ModelProto(), onnx.ModelProto()
    prefix.graph.output.append(_describe_tensor(PROBABILITIES_NAME, [len(findings)]))
    builder, weights = GraphBuilder("head"), np.nan_to_num(head).astype(np.float32)
    logits = builder.add_node("Gemm", EMBEDDINGS_NAME, weights[:-1], weights[-1])
    is_missing = np.isnan(head[-1])
    if label_type == MULTILABEL:
        probabilities = builder.add_node("Sigmoid", logits)
    else:
        probabilities = _add_distributions(builder, logits, len(findings), label_type)
        is_missing[:] = is_missing.all()
    # A finding without a head gets NaN, which not every Sigmoid kernel would preserve.
    offsets = np.where(is_missing, np.float32(np.nan), np.float32(0))
    builder.add_node("Add", probabilities, offsets, output=PROBABILITIES_NAME)
    suffix.graph.CopyFrom(builder.graph)
    files = {
        CONFIG_NAME: ModelConfig(dict(enumerate(findings))),
        PREPROCESSOR_NAME: {"do_normalize": False},
    }
    helper.set_model_props(suffix, {k: msgspec.json.encode(v).decode() for k, v in files.items()})
    return prefix.SerializeToString(), suffix.SerializeToString()


def _add_distributions(
    builder: GraphBuilder, logits: str, class_count: int, label_type: LabelType
) -> str:
    """Add the equivalent of `class_heads.compute_distributions`."""
    log_weights, logit_weights = build_class_weights(class_count, label_type)
    losses = builder.add_node("Softplus", builder.add_node("Neg", logits))
    scores = builder.add_node(
        "Sub",
        builder.add_node("MatMul", logits, logit_weights),
        builder.add_node("MatMul", losses, log_weights),
    )
    return builder.add_node("Softmax", scores)


def _describe_tensor(
    name: str, shape: Sequence[int | None], batch_size: int = 0
) -> onnx.ValueInfoProto:
    return helper.make_tensor_value_info(name, TensorProto.FLOAT, [batch_size or "batch", *shape])

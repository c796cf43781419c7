"""The CPU time of one box in the compact precision, from its model to its verified update, in milliseconds.

One thread, and no disk. Each figure is the minimum and the median. The update's error is verified.
"""

import statistics
import time
from collections import defaultdict

import numpy as np
import typer

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.codec.quantization import MAX_VARIANCE_RATIO, UPDATE_STEP_RATIO
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.service.limits import limit_blas_threads, tune_allocator
from hubfleet.training.thread_executor import ThreadExecutor
from hubfleet.training.trainer import FitContext
from testbed.workload import SeededTrainer, build_shapes


def main(
    parameter_count: int = 20_000_000,
    tensor_count: int = typer.Option(0, help="Of equal size. 0 is a ResNet."),
    step_ratio: float = UPDATE_STEP_RATIO,
    repeat_count: int = 9,
) -> None:
    limit_blas_threads()
    tune_allocator()
    shapes = {f"weight{index}": (parameter_count // tensor_count,) for index in range(tensor_count)}
    shapes = shapes or build_shapes(parameter_count)
    model = encode_weights({name: np.zeros(shape, np.float32) for name, shape in shapes.items()})
    codec, durations = VectorCodec(Layout(extract_header(model), ())), defaultdict(list)
    executor = ThreadExecutor(lambda: SeededTrainer("box", "site", {"seed": 0}), codec.layout)

    def measure_call(name, function, *arguments):
        start_time = time.thread_time()
        result = function(*arguments)
        durations[name].append(1e3 * (time.thread_time() - start_time))
        return result

    def verify_update(update) -> None:
        for index, chunk in enumerate(update.chunks):
            chunks = range(index, index + 1)
            if not codec.matches_checksum(
                chunks, codec.decode_pieces(chunks, [chunk]), update.manifest.checksum
            ):
                raise SystemExit(f"chunk {index} does not match its checksum")

    for base_round in range(repeat_count):
        vector = None  # A peer has released the previous update by now.
        vector = measure_call("hand-in", executor._fit, model, FitContext(base_round, "box", "site")).vector
        update = measure_call("encoding", codec.encode_update, (0, base_round), 1, vector, {}, step_ratio)
        measure_call("verification", verify_update, update)
    values = np.frombuffer(vector, np.float32)
    errors = np.frombuffer(codec.decode_chunks(codec.chunk_layout.chunks, update.chunks), np.float32) - values
    if not (error := np.std(errors) / np.std(values)) < step_ratio * MAX_VARIANCE_RATIO**0.5:
        raise SystemExit(f"the update has a relative error of {error:.3f}")
    figures = [f"{name} {min(item):.1f} {statistics.median(item):.1f}" for name, item in durations.items()]
    print(*figures, f"{8 * sum(map(len, update.chunks)) / len(values):.2f} bits per value", sep="; ")


if __name__ == "__main__":
    typer.run(main)

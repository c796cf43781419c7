"""Measures what the adapters and the HTTP API add to one update, beside one copy of its bytes, and prints JSON.

Each figure is the minimum, median and maximum in milliseconds. The trainers only add a constant, and that time
is subtracted. `submit_to_acknowledgement` includes two durable copies; `submit_refused_after_checks` is the
same request without them, so it is the API's own share: transfer, parsing, norms and hashing.
The steps named `floor_` are single operations on the same bytes.
"""

import argparse
import asyncio
import importlib.util
import json
import os
import socket
import statistics
import tempfile
import threading
import time
import timeit
from collections import defaultdict
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np

from hubfleet import FitContext, FitResult
from hubfleet.aggregation.manifest import MAX_BLOCK_BYTES
from hubfleet.errors import InvalidUpdateError
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.arithmetic import measure_float32_norm
from hubfleet.model.delta import compute_delta
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import compute_block_digests
from hubfleet.training.process_executor import ProcessExecutor
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites

LAYER_COUNT = 20
STEP = 0.5


def create_weights(parameter_count):
    weights = {
        f"weight_{index}": np.ones(parameter_count // LAYER_COUNT, np.float32) for index in range(LAYER_COUNT)
    }
    return weights | {"counter": np.zeros((), np.int64)}


def add_step(tensors):
    """Return the sample count, and the metrics with the time that this took."""
    start_time = time.perf_counter()
    for tensor in tensors:
        if tensor.ndim:
            tensor += STEP
    return 1, {"seconds": time.perf_counter() - start_time}


class PlainTrainer:
    def __init__(self, name, site, settings):
        pass

    def fit(self, weights, context):
        return FitResult(weights, *add_step(weights.values()))


def create_flower_trainer(name, site, settings):
    from flwr.client import NumPyClient

    from hubfleet.training.flower import FlowerTrainer

    class Client(NumPyClient):
        def fit(self, parameters, config):
            return parameters, *add_step(parameters)

    return FlowerTrainer(Client(), names=list(create_weights(0)))


def create_torch_trainer(name, site, settings):
    import torch

    from hubfleet.training.pytorch import TorchTrainer

    torch.set_num_threads(1)
    module = torch.nn.Module()
    for tensor_name, values in create_weights(settings["parameter_count"]).items():
        module.register_buffer(tensor_name, torch.from_numpy(values))
    return TorchTrainer(module, lambda module, context: add_step(module.buffers()))


def check_values(tensors, expected, max_rms_error=0.0):
    errors = (np.square(tensor - expected).mean() ** 0.5 for tensor in tensors.values() if tensor.ndim)
    if not all(error <= max_rms_error for error in errors):
        raise SystemExit(f"a tensor does not have the value {expected}")


async def measure_adapter(factory_name, model, parameter_count, repeat_count):
    """Return the seconds from the peer's model to the peer's delta, through the trainer process."""
    layout, durations = Layout(extract_header(model)), []
    spec, settings = f"benchmarks.update_costs:{factory_name}", {"parameter_count": parameter_count}
    executor = ProcessExecutor(spec, "peer", "site", settings, layout)
    try:
        for _ in range(repeat_count + 1):
            start_time = time.perf_counter()
            update = await executor.fit(model, FitContext(0, "peer", "site"))
            durations.append(time.perf_counter() - start_time - sum(update.metrics.values()))
            check_values(layout.decode_vector(update.vector), STEP)
    finally:
        await executor.stop()
    return durations[1:]


def measure_client(directory, model, repeat_count, precision):
    durations = defaultdict(list)

    @contextmanager
    def record_time(name):
        start_time = time.perf_counter()
        yield
        durations[name].append(time.perf_counter() - start_time)

    sites = build_sites(FleetTable(3, 1))
    settings = Settings(round_period=0.0, collect_timeout=500.0, precision=precision)
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(directory, sites, network, model, settings)) as fleet,
    ):
        fleet.start(*fleet.names)
        client, *others = fleet.clients.values()
        for base_round in range(repeat_count):
            for other in (client, *others):
                other.wait_for_round(base_round, 120)
            time.sleep(1.0)  # Lets the peers finish the previous round's disk work.
            with record_time("wait_for_model"):
                weights = client.wait_for_model(base_round).weights
            check_values(
                weights, 1 + STEP * base_round, (precision == Precision.COMPACT) * STEP / 2 * base_round
            )
            with record_time("copy"):
                trained = {name: tensor.copy() for name, tensor in weights.items()}
            add_step(trained.values())
            with record_time("compute_delta"):
                delta = compute_delta(trained, weights)
            with record_time("submit_refused_after_checks"), suppress(InvalidUpdateError):
                client.submit_update(delta, base_round=base_round + 2, sample_count=1)
            with record_time("submit_to_acknowledgement"):
                client.submit_update(delta, base_round=base_round, sample_count=1)
            for other in others:
                other.submit_update(delta, base_round=base_round, sample_count=1)
    return durations


def measure_floors(directory, model, repeat_count):
    """Return the seconds of each operation that no implementation can leave out, on memory that is in use."""
    source = np.frombuffer(model, np.uint8)
    values, target = np.ones(len(model) // 4, np.float32), source.copy()

    def send_over_loopback():
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname()) as sender,
            server.accept()[0] as receiver,
        ):
            thread = threading.Thread(target=sender.sendall, args=(model,))
            thread.start()
            receiver.recv_into(target, len(target), socket.MSG_WAITALL)
            thread.join()

    def write_durably():
        with open(os.open(directory / "floor", os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(model)
            file.flush()
            os.fdatasync(file.fileno())

    operations = {
        "floor_copy": lambda: np.copyto(target, source),
        "floor_loopback": send_over_loopback,
        "floor_hash": lambda: compute_block_digests(model, MAX_BLOCK_BYTES),
        "floor_norm": lambda: measure_float32_norm(values),
        "floor_write_and_fsync": write_durably,
    }
    return {name: timeit.repeat(call, number=1, repeat=repeat_count) for name, call in operations.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=20_000_000)
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--precision", type=Precision, default=Precision.EXACT)
    parser.add_argument("--directory", help="for the peers' data (default: the temporary directory)")
    arguments = parser.parse_args()
    if arguments.repeats < 1 or arguments.parameters < LAYER_COUNT:
        parser.error(f"--repeats must be at least 1, and --parameters at least {LAYER_COUNT}")
    model = encode_weights(create_weights(arguments.parameters))
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        durations = measure_client(Path(name), model, arguments.repeats, arguments.precision)
        durations |= measure_floors(Path(name), model, arguments.repeats)
    factory_names = {
        "numpy": "PlainTrainer",
        "torch": "create_torch_trainer",
        "flwr": "create_flower_trainer",
    }
    for package, factory_name in factory_names.items():
        if importlib.util.find_spec(package):
            measurement = measure_adapter(factory_name, model, arguments.parameters, arguments.repeats)
            durations[f"{package}_trainer"] = asyncio.run(measurement)
    for name, values in durations.items():
        figures = [round(1e3 * summarize(values), 1) for summarize in (min, statistics.median, max)]
        print(json.dumps({"step": name, **dict(zip(("min", "median", "max"), figures, strict=True))}))


if __name__ == "__main__":
    main()

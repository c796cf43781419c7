"""The entry point of a peer whose kernels compute wrongly while a file with its name holds the kind of fault."""

import hashlib
import sys
import types
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np

from hubfleet.aggregation import admission
from hubfleet.dissemination.evaluation import ManifestHasher
from hubfleet.ledger import record
from hubfleet.ledger.staleness import compute_coefficients
from hubfleet.model import arithmetic
from hubfleet.model.layout import Layout
from hubfleet.service.process import run_peer


def flip_bit(data: bytes) -> bytes:
    return bytes([data[0] ^ 1]) + data[1:]


def run_faulty_peer(peer_directory: Path, workload: Mapping[str, str]) -> None:
    """Each fault is consistent, so the peer agrees with its own results when it checks them again."""
    fault_path = Path(workload["fault_directory"]) / peer_directory.name
    sum_weighted, add_values, finish_addition = (
        Layout.sum_weighted,
        arithmetic.add_values,
        Layout.finish_addition,
    )
    compute_block_digests, finish_manifest = record.compute_block_digests, ManifestHasher.finish

    computed_models = set()

    def has_fault(kind):
        return fault_path.exists() and fault_path.read_text() == kind

    def sum_wrongly(*arguments):
        result = sum_weighted(*arguments)
        if has_fault("zeros"):
            np.frombuffer(result, np.uint8).fill(0)
        return result

    def add_wrongly(base, delta, output, *arguments):
        add_values(base, delta, output, *arguments)
        if has_fault("applied twice"):
            add_values(output.copy(), delta, output, *arguments)

    def record_model(layout, model, *arguments):
        finish_addition(layout, model, *arguments)
        if has_fault("chunk digest"):
            computed_models.add(bytes(model))

    def hash_wrongly(data=b""):
        hasher = hashlib.sha256(data)
        if not has_fault("sha256"):
            return hasher
        return types.SimpleNamespace(update=hasher.update, digest=lambda: flip_bit(hasher.digest()))

    def corrupt_digests(data, digests):
        is_wrong = has_fault("chunk digest") and bytes(data) in computed_models
        return [*digests[:-1], flip_bit(digests[-1])] if is_wrong else digests

    def digest_wrongly(data, block_size):
        return corrupt_digests(data, compute_block_digests(data, block_size))

    def finish_manifest_wrongly(hasher):
        manifest = finish_manifest(hasher)
        digests = corrupt_digests(hasher._model, manifest.chunk_digests)
        return msgspec.structs.replace(manifest, chunk_digests=tuple(digests))

    def weight_wrongly(*arguments):
        factor = 4 if has_fault("coefficients") else 1
        return [(factor * first, factor * second) for first, second in compute_coefficients(*arguments)]

    admission.compute_coefficients = weight_wrongly
    Layout.sum_weighted, arithmetic.add_values, Layout.finish_addition = (
        sum_wrongly,
        add_wrongly,
        record_model,
    )
    record.compute_block_digests, ManifestHasher.finish = digest_wrongly, finish_manifest_wrongly
    for name, module in list(sys.modules.items()):
        if name.startswith("hubfleet.") and vars(module).get("hashlib") is hashlib:
            module.hashlib = types.SimpleNamespace(**vars(hashlib) | {"sha256": hash_wrongly})
    run_peer(peer_directory, None)

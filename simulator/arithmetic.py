"""Wrong results of one host's kernels: the weighted sum, the applied model and SHA-256.

The kernels are replaced in the whole process. Each call finds its host through the running event loop.
"""

import asyncio
import hashlib
import random
import sys
import types
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias
from unittest import mock

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer
from simulator.deltas import NEGLIGIBLE_VALUE

ErrorKind: TypeAlias = Literal["zeros", "scale", "dropped_term", "one_value", "model", "sha256"]
SUM_ERRORS: tuple[ErrorKind, ...] = ("zeros", "scale", "dropped_term", "one_value")
SCALE_FACTORS = (-1.0, 0.5, 0.99, 2.0, 1e6)
VALUE_ERRORS = (1e-3, -1.0, 1.0, 1e6)
"""Multiples of the largest magnitude in the result."""


@dataclass
class ArithmeticFault:
    kind: ErrorKind
    probability: float
    """Of each call."""
    rng: random.Random = field(repr=False)
    error_count: int = 0
    """The calls that returned a wrong result."""


class FaultyKernels:
    def __init__(self, find_fault: Callable[[str], ArithmeticFault | None], patches: ExitStack) -> None:
        """find_fault takes the name of a host."""
        self._find_fault = find_fault
        self._patches = patches
        self._is_installed = False

    def install(self) -> None:
        """Replace the kernels until patches closes. A run without this fault does not pay for the indirection."""
        if self._is_installed:
            return
        self._is_installed, patches = True, self._patches
        patches.enter_context(mock.patch.object(Layout, "sum_weighted", self._wrap_sum(Layout.sum_weighted)))
        patches.enter_context(
            mock.patch.object(arithmetic, "add_values", self._wrap_addition(arithmetic.add_values))
        )
        # The checkers run on the hosts' loops too, and keep the true hashlib.
        faulty_hashlib = types.SimpleNamespace(**vars(hashlib) | {"sha256": self._create_sha256})
        for name, module in list(sys.modules.items()):
            if name.startswith("hubfleet.") and vars(module).get("hashlib") is hashlib:
                patches.enter_context(mock.patch.object(module, "hashlib", faulty_hashlib))

    def _draw_fault(self, *kinds: ErrorKind) -> ArithmeticFault | None:
        """Return the fault of the running host, if it is of one of kinds and affects this call."""
        fault = self._find_fault(getattr(asyncio._get_running_loop(), "name", ""))
        return fault if fault and fault.kind in kinds and fault.rng.random() < fault.probability else None

    def _wrap_sum(self, sum_weighted: Callable[..., Buffer]) -> Callable[..., Buffer]:
        def sum_wrongly(
            layout: Layout, offset: int, terms: Iterable[tuple[float, Buffer]], *args: Any, **options: Any
        ) -> Buffer:
            if (fault := self._draw_fault(*SUM_ERRORS)) is None:
                return sum_weighted(layout, offset, terms, *args, **options)
            copies = [(coefficient, bytes(data)) for coefficient, data in terms]
            expected = sum_weighted(layout, offset, copies, *args, **options)
            if fault.kind == "dropped_term":
                index = fault.rng.randrange(len(copies))
                copies[index] = 0.0, copies[index][1]
            result = sum_weighted(layout, offset, copies, *args, **options)
            for values in layout.split_range(offset, result):
                _change_sum(fault, values)
            pairs = zip(layout.split_range(offset, result), layout.split_range(offset, expected), strict=True)
            fault.error_count += not all(np.allclose(*pair, rtol=0, atol=NEGLIGIBLE_VALUE) for pair in pairs)
            return result

        return sum_wrongly

    def _wrap_addition(self, add_values: Callable[..., None]) -> Callable[..., None]:
        def add_wrongly(base: Array, delta: Array, output: Array, *args: Any) -> None:
            add_values(base, delta, output, *args)
            if fault := self._draw_fault("model"):
                expected = output.tobytes()
                if fault.rng.random() < 0.5:
                    _change_value(fault.rng, output)
                else:
                    output[...] = base
                fault.error_count += output.tobytes() != expected

        return add_wrongly

    def _create_sha256(self, data: Buffer = b"") -> Any:
        hasher = hashlib.sha256(data)
        if fault := self._draw_fault("sha256"):
            fault.error_count += 1
            return _FlippedHasher(hasher)
        return hasher


class _FlippedHasher:
    """Always flips the same bit, so that the host agrees with its own earlier results."""

    def __init__(self, hasher: Any) -> None:
        self._hasher = hasher
        self.update = hasher.update

    def digest(self) -> bytes:
        digest: bytes = self._hasher.digest()
        return bytes([digest[0] ^ 1]) + digest[1:]

    def hexdigest(self) -> str:
        return self.digest().hex()


def _change_sum(fault: ArithmeticFault, values: Array) -> None:
    if fault.kind == "zeros":
        values.fill(0)
    elif fault.kind == "scale":
        with np.errstate(over="ignore"):
            values *= fault.rng.choice(SCALE_FACTORS)
    elif fault.kind == "one_value":
        _change_value(fault.rng, values)


def _change_value(rng: random.Random, values: Array) -> None:
    if len(values):
        with np.errstate(over="ignore", invalid="ignore"):
            magnitude = np.abs(values).max()
            values[rng.randrange(len(values))] += rng.choice(VALUE_ERRORS) * (
                magnitude if magnitude > NEGLIGIBLE_VALUE else 1
            )

"""The trainer's part of `hubfleet run --check`, which keeps an upgrade from stopping the training on every box.

`hubfleet members` and `hubfleet upgrade` each start a new check, and wait less long for it than a trainer can take to
start. So a slow check leaves its result in RESULT_PATH for the next one.
"""

import asyncio
import importlib.machinery
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.model.layout import Layout
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.buffers import compute_digest
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.service.releases import CHECK_TIMEOUT_SECONDS, RUNNING_RELEASE
from hubfleet.training.fitting import TrainerError
from hubfleet.training.loader import BUILT_IN_FACTORIES
from hubfleet.training.process_executor import ProcessExecutor
from hubfleet.training.trainer import FitContext
from hubfleet.upgrade.proof import decode_greeting
from hubfleet.upgrade.switch import MARKER_PATH_FORMAT, PROOF_PATH

RESULT_PATH = f"trainer-check-{RUNNING_RELEASE}"
RESULT_TTL_SECONDS = 900.0
SLOW_START_SECONDS = 1.0
START_WAIT_SECONDS = 0.75 * CHECK_TIMEOUT_SECONDS
"""A trainer may take longer to start than the running release waits. It passes unless it has failed by then."""


class _CheckResult(msgspec.Struct, frozen=True):
    input_digest: bytes
    unix_time: float
    error: str | None


async def check_trainer(peer: Peer, directory: PeerDirectory, trainer_spec: str) -> None:
    """Create the trainer for the stored round of peer, and discard it. Raises ConfigurationError.

    It does not call fit, which may consume the box's data or need the whole accelerator.
    """
    if trainer_spec in BUILT_IN_FACTORIES or _is_switch_pending(directory):
        return
    context, name, settings = (
        peer.components.context,
        directory.config.name,
        directory.config.trainer_settings,
    )
    ledger, site = context.ledger, context.member.site
    layout = Layout(*msgspec.structs.astuple(ledger.find_model_format(context.genesis)))
    fit_context = FitContext(ledger.round, name, site, peer.get_config(ledger.round), *peer.get_partition())
    inputs = (
        trainer_spec,
        site,
        settings,
        layout.header,
        fit_context.config,
        _list_code_versions(trainer_spec),
    )
    input_digest, path = compute_digest(repr(inputs).encode()), directory.data_path / RESULT_PATH

    if not (result := _take_result(path, input_digest)):
        start_time = time.monotonic()
        executor = ProcessExecutor(trainer_spec, name, site, settings, layout, lambda: fit_context)
        error = await _start_trainer(executor)
        result = _CheckResult(input_digest, time.time(), error)
        if time.monotonic() - start_time > SLOW_START_SECONDS:
            with suppress(OSError):
                path.write_bytes(msgspec.msgpack.encode(result))
    if result.error is not None:
        raise ConfigurationError(f"the trainer fails: {result.error}")


async def _start_trainer(executor: ProcessExecutor) -> str | None:
    """Return the error as one line, since the running release reports only the last line of the check."""
    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(executor.start(), START_WAIT_SECONDS)
        return None
    except TrainerError as error:
        return " ".join(str(error).split())
    finally:
        await executor.stop()
        shared_stderr.drain()


def _take_result(path: Path, input_digest: bytes) -> _CheckResult | None:
    """A failure is returned only once, since the operator may have repaired a cause outside of the code."""
    with suppress(OSError, msgspec.DecodeError):
        result = msgspec.msgpack.decode(path.read_bytes(), type=_CheckResult)
        is_valid = (
            result.input_digest == input_digest and 0 <= time.time() - result.unix_time < RESULT_TTL_SECONDS
        )
        if not is_valid or result.error is not None:
            path.unlink()
        return result if is_valid else None
    return None


def _list_code_versions(trainer_spec: str) -> list[tuple[Path, int]]:
    """Return modification times that change with an installation, or with an edit of the trainer or its project."""
    paths = [
        *Path().glob("*.py"),
        Path("pyproject.toml"),
        *(Path(item) for item in sys.path if item != os.getcwd()),
    ]
    package = trainer_spec.partition(":")[0].partition(".")[0]
    if spec := importlib.machinery.PathFinder.find_spec(package, [os.getcwd(), *sys.path]):
        paths += [Path(spec.origin)] if spec.origin else []
        paths += [path for item in spec.submodule_search_locations or () for path in Path(item).rglob("*.py")]
    return sorted((path, path.stat().st_mtime_ns) for path in paths if path.exists())


def _is_switch_pending(directory: PeerDirectory) -> bool:
    """Once the fleet has committed this release, a box needs it to vote, whatever its trainer does."""
    greeting = b""
    with suppress(OSError):
        greeting = (directory.data_path / PROOF_PATH).read_bytes()
    started_release, proof = decode_greeting(greeting)
    has_marker = (directory.data_path / MARKER_PATH_FORMAT.format(RUNNING_RELEASE)).exists()
    return started_release < RUNNING_RELEASE and (has_marker or proof.release >= RUNNING_RELEASE)

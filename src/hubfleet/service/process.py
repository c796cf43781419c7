"""Composes one peer process: the core on a real network and disk, the trainer and the HTTP API."""

import asyncio
import logging
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AsyncExitStack, contextmanager
from pathlib import Path
from typing import Any, Protocol

import uvloop

from hubfleet.api.metrics import PeerMetrics
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.monitoring.routes import list_monitoring_routes
from hubfleet.api.routes.core import Routes
from hubfleet.api.routes.members import MemberRoutes
from hubfleet.api.server import serve_api
from hubfleet.context import RestartRequiredError
from hubfleet.dissemination.latest_model import LATEST_MODEL_PATH
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.ledger import Ledger
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.key_store import open_keyring
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.service.certificates import CertificateService
from hubfleet.service.events import EventLogger
from hubfleet.service.limits import limit_blas_threads, raise_file_limit, tune_allocator
from hubfleet.service.logs import configure_logging
from hubfleet.service.memory import count_transfer_slots, list_memory_limits
from hubfleet.service.signals import run_until_signal
from hubfleet.service.update_tracker import UpdateTracker
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.training.loader import validate_trainer_spec
from hubfleet.training.runner import TrainingRunner
from hubfleet.transport.address import parse_address
from hubfleet.transport.tls import TlsNetwork

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 20.0  # Below TimeoutStopSec in deploy/hubfleet.service.
_LOAD_POLL_INTERVAL_SECONDS = 0.1


class PeerObserver(Protocol):
    """Takes measurements inside a peer's process."""

    def on_submit(self, base_round: int) -> None:
        """Called when the trainer hands an update in."""

    async def run(self, peer: Peer) -> None:
        """Runs beside the peer until it is cancelled."""


def run_peer(
    peer_directory: Path,
    trainer_spec: str | None,
    *,
    trainer_settings: Mapping[str, Any] | None = None,
    observer: PeerObserver | None = None,
    log_level: str = "INFO",
) -> None:
    """Run a peer until SIGTERM or SIGINT. An exception in any of its tasks stops it and is raised.

    trainer_settings overrides keys of the [trainer] table in peer.toml.
    """
    directory = PeerDirectory(peer_directory)
    configure_logging(directory.config.name, log_level)
    raise_file_limit()
    limit_blas_threads()
    tune_allocator()
    if trainer_spec is not None:
        validate_trainer_spec(trainer_spec)
    settings = {**directory.config.trainer_settings, **(trainer_settings or {})}
    with directory.lock(), _create_shutdown_timer() as start_timer:
        start_ledger = None
        while True:
            try:
                serving = _serve_peer(
                    directory, LocalDisk(directory.data_path), trainer_spec, settings, observer, start_ledger
                )
                uvloop.run(run_until_signal(serving, start_timer))
                break
            except RestartRequiredError as error:
                logger.warning("restarting: %s", error)
                start_ledger = error.start_ledger
    logger.info("stopped")


@contextmanager
def _create_shutdown_timer() -> Iterator[Callable[[], None]]:
    """Yield a function after whose call the block must end within SHUTDOWN_TIMEOUT_SECONDS, or the process exits.

    No signal interrupts a thread in a hung disk operation. The exit is as safe as a crash, and the kernel holds the
    lock of the peer directory until that thread has ended.
    """
    is_finished = threading.Event()

    def exit_after_timeout() -> None:
        if not is_finished.wait(SHUTDOWN_TIMEOUT_SECONDS):
            logger.error(
                "exiting: the peer has not stopped in %g s, so its disk may hang", SHUTDOWN_TIMEOUT_SECONDS
            )
            shared_stderr.drain()
            os._exit(1)

    try:
        yield lambda: threading.Thread(target=exit_after_timeout, daemon=True).start()
    finally:
        is_finished.set()


async def _serve_peer(
    directory: PeerDirectory,
    disk: LocalDisk,
    trainer_spec: str | None,
    trainer_settings: Mapping[str, Any],
    observer: PeerObserver | None,
    start_ledger: Ledger | None,
) -> None:
    """Closes disk. No file is read on the event loop, which must handle a stop signal if the disk hangs."""
    config = directory.config
    async with AsyncExitStack() as resources:
        resources.callback(disk.close)
        keyring = await disk.run(lambda: open_keyring(directory))
        credential_paths = directory.ca_path, directory.certificate_path, directory.key_path
        network = await disk.run(lambda: TlsNetwork(config.listen_address, *credential_paths))
        resources.callback(network.close)
        peer = Peer(
            config.peer_id,
            await disk.run(directory.read_genesis),
            directory.read_initial_model,
            network,
            disk,
            random.Random(),
            keyring,
            time.time,
            directory.sync_files,
            start_ledger,
        )
        # A box that lacks an address of peer.toml may have changed it, or be the wrong box for a new directory.
        is_new = not await disk.run((directory.data_path / LATEST_MODEL_PATH).exists)
        network.may_lack_address = None if is_new else lambda: _is_original_store(peer)
        buffer_bytes = max(peer.layout.model_size, peer.layout.vector_size)
        transfer_count = count_transfer_slots(list_memory_limits(), buffer_bytes)
        context = peer.components.context
        network.on_accept = context.messenger.accept_connection
        certificates = CertificateService(context, directory, keyring, network)
        runner = None
        if trainer_spec is not None:
            on_submit = observer.on_submit if observer else None
            runner = TrainingRunner(
                peer, trainer_spec, config.name, config.site, trainer_settings, on_submit=on_submit
            )

        metrics, monitor = PeerMetrics(peer), FleetMonitor(peer, network.get_other_versions)
        update_tracker, event_logger = UpdateTracker(peer, metrics), EventLogger(peer, monitor)
        routes = Routes(peer, metrics.registry, transfer_count).list_definitions()
        routes += list_monitoring_routes(monitor)
        routes += MemberRoutes(peer).list_definitions()
        metrics.registry.register(certificates)
        token = await disk.run(directory.read_token)
        api = serve_api(routes, token, *parse_address(config.api_address), requires_local_address=is_new)
        try:
            await resources.enter_async_context(api)
        except OSError as error:
            cause = (
                os.strerror(error.errno) if error.errno and not isinstance(error, socket.gaierror) else error
            )
            raise ConfigurationError(f"cannot listen on api_address {config.api_address}: {cause}") from None
        logger.info(
            "started", extra={"listen_address": config.listen_address, "api_address": config.api_address}
        )
        coroutines = [peer.run(), monitor.run(), update_tracker.run(), event_logger.run(), certificates.run()]
        if runner:
            coroutines.append(runner.run())
        if observer:
            coroutines.append(observer.run(peer))
        await run_concurrently(coroutines)


async def _is_original_store(peer: Peer) -> bool:
    """A copy has no incarnation until it reaches the fleet, where it would fence its running original."""
    state = peer.components.state
    while state.saved is None:  # A peer with a slow disk listens before it has read its state file.
        await asyncio.sleep(_LOAD_POLL_INTERVAL_SECONDS)
    return state.incarnation is not None

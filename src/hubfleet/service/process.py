"""Composes one peer process: the core on a real network and disk, the trainer and the HTTP API."""

import asyncio
import gc
import logging
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Protocol

import uvloop

from hubfleet.api.metrics import PeerMetrics
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.monitoring.routes import list_monitoring_routes
from hubfleet.api.routes.core import Routes
from hubfleet.api.routes.members import MemberRoutes
from hubfleet.api.server import serve_api
from hubfleet.context import PeerContext, RestartRequiredError
from hubfleet.dissemination.latest_model import LATEST_MODEL_PATH
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.ledger import Ledger
from hubfleet.peer.peer import Peer
from hubfleet.peer.startup import check_migration
from hubfleet.provisioning.key_store import open_keyring
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.runtime.tasks import Signal, run_concurrently
from hubfleet.service.certificates import CertificateService
from hubfleet.service.events import EventLogger
from hubfleet.service.limits import limit_blas_threads, raise_file_limit, trim_heap, tune_allocator
from hubfleet.service.logs import configure_logging
from hubfleet.service.memory import measure_memory_limit
from hubfleet.service.releases import LocalInstallation
from hubfleet.service.seeds import SeedFile
from hubfleet.service.signals import StopFlag, run_until_signal
from hubfleet.service.trainer_check import check_trainer
from hubfleet.service.update_tracker import UpdateTracker
from hubfleet.storage.durable import NewerStoreError
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.training.runner import TrainingRunner
from hubfleet.transport.address import parse_address
from hubfleet.transport.keyring import Keyring
from hubfleet.transport.tls import TlsNetwork
from hubfleet.upgrade.survey import ReleaseSurvey
from hubfleet.upgrade.switch import SwitchRequiredError, UpgradeSwitch

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 20.0  # Below TimeoutStopSec in deploy/hubfleet.service.
STORE_READ_TIMEOUT_SECONDS = 1.0
"""On a slower disk the peer listens first, and restarts if its store has another format than the provisioned one."""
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
    releases_directory: Path | None = None,
) -> None:
    """Run a peer until SIGTERM or SIGINT. An exception in any of its tasks stops it and is raised.

    trainer_settings overrides keys of the [trainer] table in peer.toml. An upgrade replaces the process by
    `hubfleet run` of the new release, which has neither trainer_settings nor observer.
    """
    directory = PeerDirectory(peer_directory)
    configure_logging(directory.config.name, log_level)
    raise_file_limit()
    limit_blas_threads()
    tune_allocator()
    settings = {**directory.config.trainer_settings, **(trainer_settings or {})}
    arguments = [str(directory.path.absolute()), f"--log-level={log_level.lower()}"]
    arguments += [f"--trainer={trainer_spec}"] if trainer_spec else []
    installation = LocalInstallation(releases_directory or directory.path / "releases", arguments)
    serve_peer = partial(_serve_peer, directory, trainer_spec, settings, observer, installation)
    with directory.lock(), _create_shutdown_timer() as timer:
        start_ledger, stop_flag = None, StopFlag()
        while timer.ident is None and not stop_flag.is_set:
            try:
                serving = serve_peer(LocalDisk(directory.data_path), start_ledger)
                uvloop.run(run_until_signal(serving, timer.start, stop_flag=stop_flag))
                break
            except RestartRequiredError as error:
                logger.warning("restarting: %s", error)
                start_ledger = error.start_ledger
                error.__traceback__ = None  # The signal handlers keep the failed task, and so its frames.
            except SwitchRequiredError as error:
                if timer.ident is None:  # A stop signal may have arrived while the peer was ending.
                    logger.warning("%s", error)
                    installation.execute_release(error.release, stop_flag)
            gc.collect()  # The components of the ended Peer form cycles, and hold its models.
            trim_heap()
    logger.info("stopped")


async def check_peer(peer_directory: Path, trainer_spec: str | None) -> None:
    """Raise ConfigurationError if run_peer would, or if the trainer cannot start. The peer may be running."""
    config = (directory := PeerDirectory(peer_directory)).config
    with closing(LocalDisk(directory.data_path)) as disk:
        peer, _, _ = await _create_peer(directory, disk, directory.read_keyring(), None)
        if trainer_spec is not None:
            TrainingRunner(peer, trainer_spec, config.name, config.site, config.trainer_settings)
        await peer.components.state.load()
        await peer.components.store.load()
        await check_migration(peer.components)
        if trainer_spec is not None:
            await check_trainer(peer, directory, trainer_spec)


async def _create_peer(
    directory: PeerDirectory, disk: LocalDisk, keyring: Keyring, start_ledger: Ledger | None
) -> tuple[Peer, TlsNetwork, Ledger | None]:
    """Without start_ledger, the peer gets the format of its store, so that it need not restart for it.

    The last result is start_ledger, or else the store's ledger if that could be read.
    """
    credential_paths = directory.ca_path, directory.certificate_path, directory.key_path
    network = await disk.run(lambda: TlsNetwork(directory.config.listen_address, *credential_paths))
    construct_peer = partial(
        Peer,
        directory.config.peer_id,
        await disk.run(directory.read_genesis),
        directory.read_initial_model,
        network,
        disk,
        random.Random(),
        keyring,
        time.time,
        directory.sync_files,
    )
    peer = construct_peer(start_ledger)
    if start_ledger is None:
        with suppress(TimeoutError, NewerStoreError):  # UpgradeSwitch starts the release of a newer store.
            async with asyncio.timeout(STORE_READ_TIMEOUT_SECONDS):
                start_ledger = await peer.components.state.read_ledger()
            if peer.components.context.has_other_format(start_ledger):
                peer = construct_peer(start_ledger)
    return peer, network, start_ledger


@contextmanager
def _create_shutdown_timer() -> Iterator[threading.Thread]:
    """Yield a thread after whose start the block must end within SHUTDOWN_TIMEOUT_SECONDS, or the process exits.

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
        yield threading.Thread(target=exit_after_timeout, daemon=True)
    finally:
        is_finished.set()


async def _serve_peer(
    directory: PeerDirectory,
    trainer_spec: str | None,
    trainer_settings: Mapping[str, Any],
    observer: PeerObserver | None,
    installation: LocalInstallation,
    disk: LocalDisk,
    start_ledger: Ledger | None,
) -> None:
    """Closes disk. No file is read on the event loop, which must handle a stop signal if the disk hangs."""
    config = directory.config
    async with AsyncExitStack() as resources:
        resources.callback(disk.close)
        keyring = await disk.run(lambda: open_keyring(directory))
        peer, network, start_ledger = await _create_peer(directory, disk, keyring, start_ledger)
        resources.callback(network.close)
        switch = UpgradeSwitch(peer, network, installation)
        # A box that lacks an address of peer.toml may have changed it, or be the wrong box for a new directory.
        is_new = not await disk.run((directory.data_path / LATEST_MODEL_PATH).exists)
        network.may_lack_address = None if is_new else lambda: _is_original_store(peer)
        context = peer.components.context
        peer.limit_memory(measure_memory_limit)
        if context.memory_shortage:
            # No committed model may end the process, since only running peers can commit another one.
            if start_ledger and not start_ledger.roster.replacement_rounds:
                raise ConfigurationError(context.memory_shortage)
            logger.error("%s", peer.trainer_error)
        transfer_count = context.memory_limit.count_transfer_slots(peer.layout.buffer_size)
        context.ledger_changed.subscribe(partial(_release_hub_memory, context))
        accept_connection = (
            context.messenger.accept_connection
        )  # Without a store, it would drop the greeting.
        network.on_accept = lambda connection: switch.is_store_newer or accept_connection(connection)
        peer.components.links.fallback.read_seed_addresses = SeedFile(directory, disk).read_addresses
        certificates = CertificateService(context, directory, keyring, network)
        create_runner = None
        if trainer_spec is not None:
            on_submit = observer.on_submit if observer else None
            create_runner = partial(
                TrainingRunner,
                peer,
                trainer_spec,
                config.name,
                settings=trainer_settings,
                on_submit=on_submit,
            )
            if not await _is_trainer_valid(peer, partial(create_runner, config.site), installation):
                create_runner = None

        metrics, monitor = PeerMetrics(peer), FleetMonitor(peer, network.get_other_versions)
        update_tracker, event_logger = UpdateTracker(peer, metrics), EventLogger(peer, monitor)
        routes = Routes(peer, metrics.registry, transfer_count).list_definitions()
        routes += list_monitoring_routes(monitor)
        routes += MemberRoutes(peer, ReleaseSurvey(peer, installation)).list_definitions()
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
        coroutines = [switch.run_peer(), monitor.run(), update_tracker.run(), event_logger.run()]
        coroutines.append(certificates.run())
        if create_runner and not context.memory_shortage:
            coroutines.append(_run_trainer(context, create_runner))
        if observer:
            coroutines.append(observer.run(peer))
        await run_concurrently(coroutines)


async def _is_trainer_valid(
    peer: Peer, create_runner: Callable[[], TrainingRunner], installation: LocalInstallation
) -> bool:
    """Raise ConfigurationError for an invalid trainer or settings, unless a later release is installed.

    That release may accept them, and this one must run to find out whether the fleet has switched to it.
    """
    try:
        create_runner()
    except ConfigurationError as error:
        if not await installation.list_releases():
            raise
        peer.trainer_error = f"release {installation.running} cannot train: {error}"
        logger.warning("%s", peer.trainer_error)
        return False
    return True


async def _run_trainer(context: PeerContext, create_runner: Callable[[str], TrainingRunner]) -> None:
    """Run a trainer for the site that the roster gives this peer, and another one whenever that changes."""
    while not context.is_store_open:
        await asyncio.sleep(_LOAD_POLL_INTERVAL_SECONDS)
    changed = Signal(context.roster_changed)
    while True:
        site = context.member.site
        task = asyncio.create_task(create_runner(site).run())
        task.add_done_callback(lambda _: changed.notify())
        try:
            await changed.wait_until(lambda: task.done() or context.member.site != site)  # noqa: B023
        finally:
            task.cancel()
        await asyncio.wait([task])  # The next trainer may need the device of this one.
        if not task.cancelled():
            task.result()
        logger.info("restarting the trainer for site %s", context.member.site)


def _release_hub_memory(context: PeerContext) -> None:
    """Hubs rotate, so the memory of the running sums, which a commit frees, would stay unused."""
    if context.peer_id in context.ledger.record.body.hubs:
        asyncio.get_running_loop().call_soon(trim_heap)


async def _is_original_store(peer: Peer) -> bool:
    """A copy has no incarnation until it reaches the fleet, where it would fence its running original."""
    state = peer.components.state
    while state.saved is None:  # A peer with a slow disk listens before it has read its state file.
        await asyncio.sleep(_LOAD_POLL_INTERVAL_SECONDS)
    return state.incarnation is not None

"""Faults of processes, links and disks. Each raises `ScenarioError` unless it took effect."""

import asyncio
import contextlib
import itertools
import re
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import psutil

from promise_check.clients import wait_until
from promise_check.fleet import Fleet, ScenarioError, require_condition
from promise_check.liveness import BLACK_HOLE_FAULT
from promise_check.network import LARGE_PACKET_MATCH, run_program

READ_CALLS, WRITE_CALLS, SYNC_CALLS = "pread64", "pwritev,pwritev2", "fsync,fdatasync"
FENCE_WARNING = b'"message": "fenced: '


def has_exited(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


async def kill_peers(fleet: Fleet, peers: list[str], signal_number: int = signal.SIGKILL) -> None:
    processes = fleet.find_processes(peers)
    require_condition(peers and not any(map(has_exited, processes)), f"not all of {peers} were running")
    fleet.stopped.update(peers)
    with fleet.change_conditions(signal.Signals(signal_number).name, peers):
        for process in processes:
            process.send_signal(signal_number)
    require_condition(await wait_until(lambda: all(map(has_exited, processes)), 30), f"{peers} did not exit")


async def pause_peers(fleet: Fleet, peers: list[str]) -> None:
    processes = fleet.find_processes(peers)
    fleet.paused.update(peers)
    with fleet.change_conditions("SIGSTOP", peers):
        for process in processes:
            process.suspend()
    is_paused = await wait_until(
        lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes), 30
    )
    require_condition(peers and is_paused, f"{peers} were not paused")


def cut_links(fleet: Fleet, pairs: Iterable[tuple[str, str]], action: str, peers: Iterable[str] = ()) -> None:
    host_pairs = {(fleet.get_host(first), fleet.get_host(second)) for first, second in pairs}
    host_pairs |= {(second, first) for first, second in host_pairs}
    fleet.blocked_host_pairs |= host_pairs
    with fleet.change_conditions(action, peers):
        fleet.network.drop_packets(host_pairs)


async def partition_peers(fleet: Fleet, peers: list[str]) -> None:
    cut_links(fleet, itertools.product(peers, fleet.list_other_members(peers)), "partition", peers)


def add_black_holes(fleet: Fleet, groups: list[list[str]], directions: tuple[str, ...]) -> None:
    """Put an MTU black hole between each group and all other peers."""
    fleet.impaired.update(*groups)
    with fleet.change_conditions(f"{BLACK_HOLE_FAULT} {'+'.join(directions)}", fleet.impaired):
        for group in groups:  # One rule each, so that each group's drops are counted.
            outbound = list(itertools.product(group, fleet.list_other_members(group)))
            pairs = {"outbound": outbound, "inbound": [pair[::-1] for pair in outbound]}
            fleet.network.drop_packets(
                [pair for name in directions for pair in pairs[name]], LARGE_PACKET_MATCH
            )


def heal_faults(fleet: Fleet, expects_drops: bool = True) -> None:
    """Restore every link, resume the paused peers and start the stopped members."""
    paused_processes = fleet.find_processes(fleet.paused)
    if any(process.status() != psutil.STATUS_STOPPED for process in paused_processes):
        # The kernel sends SIGCONT to a process group that becomes orphaned, as when its shell exits.
        fleet.recorder.append("error", message=f"another program resumed one of {sorted(fleet.paused)}")
    fleet.paused, fleet.impaired, fleet.blocked_host_pairs = set(), set(), set()
    with fleet.change_conditions("heal"):
        drop_counts = fleet.network.remove_rules()
        for process in paused_processes:
            process.resume()
    if stopped := fleet.stopped.intersection(fleet.members):
        fleet.start_peers(stopped)
    require_condition(all(drop_counts) or not expects_drops, f"a rule dropped no packet: {drop_counts}")


async def get_status(fleet: Fleet, peer: str) -> dict:
    code, status = await fleet.clients.send_request(peer, "status")
    require_condition(code == 200, f"{peer} answered GET /v1/status with {code}: {status}")
    return status


async def find_role(
    fleet: Fleet,
    role: str,
    min_held_update_count: int = 0,
    min_round: int = 0,
    excluded_role: str | None = None,
    excluded_peers: Iterable[str] = (),
) -> dict:
    """Return the status of an intact hub with `role` but not `excluded_role`, and enough unsettled updates."""
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        hubs = (await get_status(fleet, fleet.clients.random.choice(sorted(fleet.intact))))["hubs"]
        for hub in fleet.intact.intersection(hubs).difference(excluded_peers):
            status = await get_status(fleet, hub)
            has_role = role in status["roles"] and excluded_role not in status["roles"]
            has_round = (status["round"] or 0) >= min_round
            if has_role and has_round and status["held_update_count"] >= min_held_update_count:
                return status
        await asyncio.sleep(0.05)
    raise ScenarioError(f"no {role} held {min_held_update_count} updates in 120 s")


def list_files(fleet: Fleet, peers: Iterable[str], pattern: str) -> list[Path]:
    return [path for peer in peers for path in fleet.get_data_directory(peer).glob(pattern)]


def list_model_files(fleet: Fleet, peers: Iterable[str], pattern: str) -> list[Path]:
    """Return the whole models and the deltas that match `pattern`. Each name starts with ROUND-MODEL_HASH."""
    return [path for path in list_files(fleet, peers, pattern) if path.suffix in (".safetensors", ".delta")]


def list_update_ids(fleet: Fleet, peers: Iterable[str]) -> set[str]:
    return {path.name.split(".")[0] for path in list_files(fleet, peers, "updates/*")}


def record_disk_loss(fleet: Fleet, peer: str) -> None:
    update_ids = list_update_ids(fleet, [peer])
    last_copy_ids = update_ids - list_update_ids(fleet, fleet.list_other_members([peer]))
    fleet.recorder.append(
        "disk_loss", peer=peer, update_ids=sorted(update_ids), last_copy_ids=sorted(last_copy_ids)
    )


def wipe_disk(fleet: Fleet, peer: str) -> None:
    record_disk_loss(fleet, peer)
    shutil.rmtree(fleet.get_data_directory(peer))


def restore_disk(fleet: Fleet, peer: str) -> None:
    wipe_disk(fleet, peer)
    shutil.copytree(fleet.directory / "fleet" / "backups" / peer, fleet.get_data_directory(peer))


def back_up_disk(fleet: Fleet, peer: str) -> None:
    backup_directory = fleet.directory / "fleet" / "backups" / peer
    shutil.rmtree(backup_directory, ignore_errors=True)
    shutil.copytree(fleet.get_data_directory(peer), backup_directory)


def damage_disk(fleet: Fleet, peer: str) -> None:
    """Flip a bit in the state file, and in about half of the records, models and updates."""
    record_disk_loss(fleet, peer)
    data_directory, random = fleet.get_data_directory(peer), fleet.clients.random
    paths = [path for path in data_directory.glob("*/*") if path.is_file() and random.random() < 0.5]
    for path in [data_directory / "state", *paths]:
        if content := bytearray(path.read_bytes()):
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
            path.write_bytes(content)


async def start_fenced_peers(fleet: Fleet, peers: list[str], fenced_peers: list[str]) -> None:
    """Start `peers`, and require each of `fenced_peers` to log a fence, which can end between two polls."""
    offsets = {path: path.stat().st_size for path in map(fleet.get_log_path, fenced_peers)}
    fleet.start_peers(peers)
    is_fenced = await wait_until(
        lambda: all(FENCE_WARNING in path.read_bytes()[offset:] for path, offset in offsets.items()), 60
    )
    require_condition(is_fenced, f"not all of {fenced_peers} were fenced after the loss of their stores")


def mount_disk(fleet: Fleet, peer: str) -> None:
    """Move the unused `data/` of `peer` to a file system of its own."""
    image, data_directory = fleet.get_peer_directory(peer) / "disk.img", fleet.get_data_directory(peer)
    run_program("truncate", "--size", fleet.settings.disk_mib << 20, image)
    run_program("mkfs.ext4", "-q", "-m", "0", "-d", data_directory, image)
    run_program("mount", "-o", "loop,noatime", image, data_directory)


async def _wait_for_storage_error(fleet: Fleet, peer: str, mode: str) -> bool:
    """With `mode` "fill", also take the space that `peer` frees, in which it would go on voting without an error."""
    for _ in range(90):
        if await wait_until(lambda: fleet.clients.statuses[peer].get("storage_error"), 1):
            return True
        if mode == "fill":
            command, directory = ["sh", "-c", "cat /dev/zero >> ballast-tail"], fleet.get_data_directory(peer)
            await asyncio.to_thread(subprocess.run, command, cwd=directory, capture_output=True)
    return False


@contextlib.asynccontextmanager
async def fail_disks(fleet: Fleet, peers: list[str], mode: str) -> AsyncIterator[None]:
    """Make the writes of `peers` hang (`mode` "hang") or fail for lack of space ("fill")."""
    directories = list(map(fleet.get_data_directory, peers))
    fleet.impaired.update(peers)
    try:
        with fleet.change_conditions(f"{mode} disks", peers):
            for directory in directories:
                # The second program of "fill" takes the blocks that the first one leaves.
                fill = f"fallocate --length {fleet.settings.disk_mib << 20} ballast; cat /dev/zero > ballast-tail"
                script = "fsfreeze --freeze ." if mode == "hang" else fill
                await asyncio.to_thread(
                    subprocess.run, ["sh", "-c", script], cwd=directory, capture_output=True
                )
        errors = await asyncio.gather(*(_wait_for_storage_error(fleet, peer, mode) for peer in peers))
        require_condition(all(errors), f"not all of {peers} reported storage_error in 90 s")
        yield
    finally:
        for directory in directories:
            script = "fsfreeze --unfreeze ." if mode == "hang" else "rm ballast ballast-tail"
            subprocess.run(["sh", "-c", script], cwd=directory)


@contextlib.asynccontextmanager
async def hang_disks(fleet: Fleet, peers: list[str]) -> AsyncIterator[None]:
    """Make the writes of `peers` hang. Unlike `fail_disks`, do not wait until the peers notice it."""
    directories = list(map(fleet.get_data_directory, peers))
    require_condition(all(path.is_mount() for path in directories), f"not all of {peers} have their own disk")
    fleet.impaired.update(peers)
    try:
        with fleet.change_conditions("hang disks", peers):
            freezes = (asyncio.to_thread(run_program, "fsfreeze", "--freeze", path) for path in directories)
            errors = list(filter(None, await asyncio.gather(*freezes, return_exceptions=True)))
        require_condition(not errors, f"fsfreeze failed: {errors}")
        yield
    finally:
        for directory in directories:
            subprocess.run(["fsfreeze", "--unfreeze", directory])


def set_free_space(fleet: Fleet, peers: list[str], free_mib: int) -> None:
    """Fill the mounted disks of `peers` up to `free_mib`. The peers still count as intact."""
    with fleet.change_conditions(f"leave {free_mib} MiB free", peers):
        for directory in map(fleet.get_data_directory, peers):
            require_condition(directory.is_mount(), f"{directory} is not a mount point")
            (directory / "ballast").unlink(missing_ok=True)
            excess_bytes = shutil.disk_usage(directory).free - (free_mib << 20)
            run_program("fallocate", "--length", excess_bytes, directory / "ballast")


@contextlib.asynccontextmanager
async def _inject_into_calls(
    fleet: Fleet, peers: list[str], calls: str, injection: str, action: str
) -> AsyncIterator[None]:
    """Apply the `injection` of `strace` to the system calls `calls` of `peers`."""
    options = ["-f", "-qq", "-s0", f"--trace={calls}", f"--inject={calls}:{injection}"]
    paths = [fleet.get_peer_directory(peer) / "calls.trace" for peer in peers]
    tracers = []
    try:
        with fleet.change_conditions(action, peers):
            for path, process in zip(paths, fleet.find_processes(peers), strict=True):
                path.write_text("")
                tracers.append(
                    subprocess.Popen(
                        ["strace", *options, f"--output={path}", f"--attach={process.pid}"],
                        stderr=subprocess.DEVNULL,
                    )
                )
        is_injected = await wait_until(
            lambda: all(re.search("DELAYED|INJECTED", path.read_text()) for path in paths), 60
        )
        require_condition(is_injected, f"'{action}' did not affect all of {peers} in 60 s")
        yield
    finally:
        for tracer in tracers:
            tracer.terminate()
        for tracer in tracers:
            await asyncio.to_thread(tracer.wait, 30)


def delay_fsyncs(fleet: Fleet, peers: list[str], delay: float) -> contextlib.AbstractAsyncContextManager:
    """Add `delay` seconds to each fsync of `peers`, which still count as intact."""
    return _inject_into_calls(fleet, peers, SYNC_CALLS, f"delay_enter={delay}s", f"delay fsync by {delay} s")


def fail_calls(
    fleet: Fleet, peers: list[str], calls: str, error: str, interval: int
) -> contextlib.AbstractAsyncContextManager:
    """Make every `interval`-th of `calls` in each thread of `peers` fail with `error`."""
    fleet.impaired.update(peers)
    injection = f"error={error}:when={interval}+{interval}"
    return _inject_into_calls(fleet, peers, calls, injection, f"fail 1 in {interval} of {calls} with {error}")

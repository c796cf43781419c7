"""Runs scenarios in parallel, each in network, mount and PID namespaces of its own."""

import asyncio
import dataclasses
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promise_check.catalog import SCENARIOS
from promise_check.faults import heal_faults, mount_disk
from promise_check.fleet import Fleet, require_condition

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
MIN_FREE_DISK_BYTES = 6 << 30


async def _watch_free_space(directory: Path) -> None:
    while True:
        free_bytes = shutil.disk_usage(directory).free
        require_condition(free_bytes > MIN_FREE_DISK_BYTES, f"{directory} has only {free_bytes} bytes free")
        await asyncio.sleep(1)


async def run_scenario(
    directory: Path, seed: int, command: list[str], old_command: list[str], precision: str
) -> None:
    """Run the scenario that `directory` is named after. Keep its record and logs, and delete its stores."""
    run_steps, settings = SCENARIOS[directory.name]
    if precision == "compact" and not settings.starts_on_old_release:
        settings = dataclasses.replace(settings, precision=precision)
    directory.mkdir(parents=True)
    fleet = Fleet(settings, directory, seed, command, old_command)
    try:
        async with asyncio.TaskGroup() as group:
            watcher = group.create_task(_watch_free_space(directory))
            for peer in fleet.members if settings.has_own_disks else []:
                mount_disk(fleet, peer)
            if not settings.is_started_by_scenario:
                fleet.start_peers(fleet.members)
                await fleet.wait_for_progress()
            await run_steps(fleet)
            watcher.cancel()
    except* Exception as errors:
        fleet.recorder.append("error", message=f"the scenario ended early: {errors.exceptions!r}")
    try:
        heal_faults(fleet, expects_drops=False)
        await fleet.auditor.finish_run()
    finally:
        fleet.shut_down()
        shutil.rmtree(directory / "fleet", ignore_errors=True)


def run_scenarios(
    directories: list[Path],
    job_count: int,
    seed: int,
    command: list[str],
    old_command: list[str],
    precision: str,
) -> int:
    """Return the number of scenarios that failed."""

    def run_in_namespaces(directory: Path) -> bool:
        options = [
            f"--seed={seed}",
            f"--precision={precision}",
            f"--command={shlex.join(command)}",
            f"--old-command={shlex.join(old_command)}",
        ]
        arguments = [*UNSHARE_COMMAND, sys.executable, "-m", "promise_check", "scenario", directory, *options]
        return subprocess.run(arguments).returncode != 0

    with ThreadPoolExecutor(job_count) as executor:
        return sum(executor.map(run_in_namespaces, directories))

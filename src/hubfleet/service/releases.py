"""The releases on a box: one virtual environment for each, at RELEASES_DIRECTORY/VERSION.

Every release must accept the options of `run` that an earlier one passes here, print its version for --check,
and unblock the stop signals.
"""

import asyncio
import importlib.metadata
import os
import re
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hubfleet.errors import ConfigurationError
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.service.signals import StopFlag, defer_stop_signals
from hubfleet.upgrade.proof import Release

CHECK_TIMEOUT_SECONDS = 120.0
VERSION = importlib.metadata.version("hubfleet")
RUNNING_RELEASE = Release(*map(int, re.findall("[0-9]+", VERSION)[:3]))


class LocalInstallation:
    """Implements switch.Installation. arguments are those of `hubfleet run`."""

    def __init__(self, releases_directory: Path, arguments: Sequence[str]) -> None:
        self.running = RUNNING_RELEASE
        self._directory = releases_directory
        self._arguments = ["run", *arguments, f"--releases-directory={releases_directory}"]

    def _build_command(self, release: Release) -> list[str]:
        return [str(self._directory / str(release) / "bin" / "hubfleet"), *self._arguments]

    async def list_releases(self) -> list[Release]:
        with suppress(OSError):
            async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
                releases = map(Release.parse, await asyncio.to_thread(os.listdir, self._directory))
            return sorted(release for release in releases if release and release > self.running)
        return []

    async def check_release(self, release: Release, checks_trainer: bool = True) -> str | None:
        command, process = [*self._build_command(release), "--check"], None
        command = [item for item in command if checks_trainer or not item.startswith("--trainer=")]
        try:
            async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
                process = await asyncio.create_subprocess_exec(
                    *command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
                )
                output, errors = (
                    data.decode(errors="replace").strip() for data in await process.communicate()
                )
        except OSError as error:
            return f"cannot run {command[0]}: {error.strerror or 'timed out'}"
        finally:
            if process and process.returncode is None:
                process.kill()
        if process.returncode:
            return errors.rpartition("\n")[2] or f"its check has exited with code {process.returncode}"
        return None if output == str(release) else f"{command[0]} has the version {output[:40]!r}"

    def execute_release(self, release: Release, stop_flag: StopFlag) -> None:
        """Returns only if stop_flag is set. The process keeps its id, so no service manager sees an exit."""
        shared_stderr.drain()
        if not stop_flag.is_set:
            defer_stop_signals()
        if stop_flag.is_set:
            return
        command = self._build_command(release)
        try:
            os.execv(command[0], command)
        except OSError as error:
            raise ConfigurationError(f"cannot run {command[0]}: {error.strerror}") from None

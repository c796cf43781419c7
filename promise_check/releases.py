"""Builds later releases for an upgrade: copies of the package with other release, wire and store versions."""

import compileall
import importlib.util
import re
import shlex
import shutil
import sys
from pathlib import Path

VERSION_CONSTANTS = {"transport/network.py": "WIRE_VERSION", "storage/durable.py": "STORE_VERSION"}


def find_package(command: list[str]) -> Path:
    """Return the package of a `--source` command, or else the installed one."""
    for argument in command:
        if argument.startswith("PYTHONPATH="):
            return Path(argument.partition("=")[2], "hubfleet")
    return Path(importlib.util.find_spec("hubfleet").origin).parent


def build_release(
    package: Path, directory: Path, format_increment: int, has_new_store: bool = True
) -> list[str]:
    """Write the release that `directory` is named after, and return its command."""
    library = directory / "lib"
    shutil.copytree(package, library / "hubfleet", ignore=shutil.ignore_patterns("__pycache__"))
    for name, constant in VERSION_CONSTANTS.items():
        if constant == "STORE_VERSION" and not has_new_store:
            continue
        path = library / "hubfleet" / name
        text, count = re.subn(rf"(?m)^{constant} = \d+", rf"\g<0> + {format_increment}", path.read_text())
        assert count == 1, f"{path} does not define {constant}"
        path.write_text(text)
    compileall.compile_dir(library, quiet=1)
    metadata_path = library / f"hubfleet-{directory.name}.dist-info" / "METADATA"
    metadata_path.parent.mkdir()
    metadata_path.write_text(f"Metadata-Version: 2.1\nName: hubfleet\nVersion: {directory.name}\n")
    script = directory / "bin" / "hubfleet"
    script.parent.mkdir()
    command = shlex.join(["env", f"PYTHONPATH={library}", sys.executable, "-P", "-m", "hubfleet"])
    script.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    script.chmod(0o755)
    return [str(script)]


def stage_release(directory: Path, peer_directory: Path) -> None:
    (peer_directory / "releases").mkdir(exist_ok=True)
    (peer_directory / "releases" / directory.name).symlink_to(directory)

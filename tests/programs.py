"""Finds the external programs that tests need."""

import os
import shutil

import pytest


def find_program(name: str) -> str:
    """Skip the test if the program is missing, except in CI, which installs it."""
    path = shutil.which(name)
    if path is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not on PATH")
    return path

"""Bad input gets a refusal of one printable line."""

import resource
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy

from hubfleet.errors import ConfigurationError
from hubfleet.transport.credentials import MAX_PEM_BYTES, read_key

MEMORY_LIMIT_BYTES = 2**30
INIT = "init --inventory peers.csv --output-directory fleet --model"


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (f"{INIT} escape.safetensors --statistics absent", r"\x1b]0;title"),
        (f"{INIT} large", "does not fit into memory"),
        (f"{INIT} escape.safetensors --keep-rounds {'9' * 400}", "--keep-rounds must be from 0 to"),
        ("upgrade 0.0.0 --peer-directory . --admin-directory .", "above 0.0.0"),
    ],
    ids=["escape", "large_model", "long_number", "release_zero"],
)
def test_refusal_is_one_printable_line(tmp_path, arguments, message):
    rows = "".join(f"p{index},site,127.0.0.1:{7400 + 2 * index}\n" for index in range(3))
    (tmp_path / "peers.csv").write_text(f"name,site,address\n{rows}")
    safetensors.numpy.save_file({"\x1b]0;title\x07": np.zeros(4, "f4")}, tmp_path / "escape.safetensors")
    with (tmp_path / "large").open("wb") as file:
        file.truncate(4 * MEMORY_LIMIT_BYTES)

    command = [sys.executable, "-m", "hubfleet", *arguments.split()]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, preexec_fn=limit_memory)

    assert result.returncode == 1, result.stderr
    assert result.stderr.removesuffix("\n").isprintable()
    assert message in result.stderr


def test_large_file_is_no_key(tmp_path):
    with (path := tmp_path / "large").open("wb") as file:
        file.truncate(2 * MAX_PEM_BYTES)
    with pytest.raises(ConfigurationError, match="no key or certificate"):
        read_key(path)

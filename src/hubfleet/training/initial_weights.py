"""The child process of loader.create_initial_model. Arguments: PARENT_PID SPEC NAME SITE OUTPUT_DIRECTORY."""

import os
import sys
from pathlib import Path

from hubfleet.model.files import encode_weights
from hubfleet.runtime.parent_exit import request_kill_on_parent_exit
from hubfleet.training.fitting import describe_error
from hubfleet.training.loader import INITIAL_ERROR_FILE, INITIAL_MODEL_FILE, load_trainer


def write_initial_model(spec: str, name: str, site: str, output_directory: str) -> int:
    """Return the exit code. The model file is empty if the trainer has no get_initial_weights."""
    try:
        trainer = load_trainer(spec, name, site, {})
        model = b""
        if hasattr(trainer, "get_initial_weights"):
            weights = trainer.get_initial_weights()
            kinds = trainer.get_tensor_kinds() if hasattr(trainer, "get_tensor_kinds") else None
            model = encode_weights(weights, kinds and kinds.encode_metadata())
        Path(output_directory, INITIAL_MODEL_FILE).write_bytes(model)
    except BaseException as error:
        Path(output_directory, INITIAL_ERROR_FILE).write_text(describe_error(error), "utf-8")
        return 1
    return 0


if __name__ == "__main__":
    parent_pid, *arguments = sys.argv[1:]
    del sys.argv[1:]  # The trainer may parse sys.argv.
    request_kill_on_parent_exit(int(parent_pid))
    os._exit(write_initial_model(*arguments))  # A normal exit would join the trainer's threads and children.

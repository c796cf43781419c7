"""The child process of loader.create_initial_model. Arguments: SPEC NAME SITE OUTPUT_DIRECTORY."""

import sys
from pathlib import Path

from hubfleet.model.files import encode_weights
from hubfleet.training.fitting import describe_error
from hubfleet.training.loader import INITIAL_ERROR_FILE, INITIAL_MODEL_FILE, load_trainer


def write_initial_model(spec: str, name: str, site: str, output_directory: str) -> None:
    try:
        trainer = load_trainer(spec, name, site, {})
        if hasattr(trainer, "get_initial_weights"):
            Path(output_directory, INITIAL_MODEL_FILE).write_bytes(
                encode_weights(trainer.get_initial_weights())
            )
    except Exception as error:
        Path(output_directory, INITIAL_ERROR_FILE).write_text(describe_error(error), "utf-8")
        sys.exit(1)


if __name__ == "__main__":
    write_initial_model(*sys.argv[1:])

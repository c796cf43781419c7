"""The process that runs a user's trainer. Arguments: SOCKET_FD MODEL_FD VECTOR_FD."""

import contextlib
import faulthandler
import mmap
import os
import select
import socket
import sys
import tomllib
import traceback
from pathlib import Path

import msgspec

from hubfleet.errors import InvalidUpdateError
from hubfleet.model.kinds import describe_contradiction
from hubfleet.model.layout import Layout
from hubfleet.model.recycling import BufferRecycler
from hubfleet.training.fitting import RoundFailedError, compute_update, describe_error
from hubfleet.training.loader import get_trainer_version, load_trainer
from hubfleet.training.worker_messages import LENGTH_SIZE, Failed, Fit, Fitted, Ready, Start, encode_message


def run_worker(socket_fd: int, model_fd: int, vector_fd: int) -> None:
    # Makes the kernel's OOM killer choose the trainer before the peer. /proc may be read-only.
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    faulthandler.enable()
    for descriptor in (socket_fd, model_fd, vector_fd):
        os.set_inheritable(descriptor, False)
    connection = socket.socket(fileno=socket_fd)
    try:
        _serve_requests(connection, model_fd, vector_fd)
    except BaseException as error:
        if not _has_peer_ended(connection):
            with contextlib.suppress(OSError, ValueError):  # The trainer may have closed sys.stderr.
                traceback.print_exc()
            connection.sendall(encode_message(Failed(describe_error(error))))


def _has_peer_ended(connection: socket.socket) -> bool:
    """The type of an error does not show this, since a trainer can raise a ConnectionError of its own."""
    poller = select.poll()
    poller.register(connection, select.POLLHUP)
    return bool(poller.poll(0))


def _serve_requests(connection: socket.socket, model_fd: int, vector_fd: int) -> None:
    stream = connection.makefile("rb")

    def read_message() -> bytes:
        return stream.read(int.from_bytes(stream.read(LENGTH_SIZE), "little"))

    start = msgspec.msgpack.decode(read_message(), type=Start)
    layout = Layout(start.model_header, start.kinds.statistics, start.kinds.ties)
    model = memoryview(mmap.mmap(model_fd, layout.model_size, access=mmap.ACCESS_READ))
    vector = memoryview(mmap.mmap(vector_fd, layout.vector_size))
    settings = tomllib.loads(start.settings_toml)
    trainer = load_trainer(start.trainer_spec, start.name, start.site, settings, layout, start.context)
    kinds = trainer.get_tensor_kinds() if hasattr(trainer, "get_tensor_kinds") else None
    warning = kinds and describe_contradiction(kinds, start.kinds, layout.tensor_ranges)
    connection.sendall(encode_message(Ready(get_trainer_version(start.trainer_spec), warning)))
    recycler = BufferRecycler()
    while message := read_message():
        context = msgspec.msgpack.decode(message, type=Fit).context
        is_shared = getattr(trainer, "accepts_shared_weights", False)
        private_model = model if is_shared else recycler.copy_buffer(model)
        try:
            update = compute_update(trainer, layout, context, model, private_model, vector)
        except RoundFailedError as error:
            connection.sendall(encode_message(Fitted(error=describe_error(error))))
            continue
        finally:
            del private_model
        try:
            if update:
                layout.measure_norms(vector)
        except InvalidUpdateError as error:  # Its traceback would have no frame of the trainer.
            connection.sendall(encode_message(Failed(describe_error(error))))
            return  # A NaN must end this process, since it may persist in the state of an optimizer.
        connection.sendall(
            encode_message(Fitted(update.sample_count, update.metrics) if update else Fitted())
        )


if __name__ == "__main__":
    arguments, sys.argv[1:] = sys.argv[1:], []  # The trainer may parse sys.argv.
    run_worker(*map(int, arguments))

"""The trainer process, with the test in the place of its peer."""

import os
import select
import socket
import subprocess

import numpy as np

from hubfleet.model.files import encode_parts
from hubfleet.model.kinds import TensorKinds
from hubfleet.training.loader import build_child_command
from hubfleet.training.worker_messages import Start, encode_message


def test_worker_logs_no_failure_when_its_peer_ends_with_a_reply_unread():
    header = bytes(encode_parts({"w": np.zeros(8, np.float32)})[0])
    connection, child_connection = socket.socketpair()
    files = [os.memfd_create("model"), os.memfd_create("vector")]
    for descriptor in files:
        os.ftruncate(descriptor, 4096)
    with connection, child_connection:
        descriptors = [child_connection.fileno(), *files]
        command = build_child_command("hubfleet.training.worker", *descriptors)
        worker = subprocess.Popen(command, pass_fds=descriptors, stderr=subprocess.PIPE, text=True)
        for descriptor in files:
            os.close(descriptor)
        connection.sendall(encode_message(Start("noop", "peer", "site", "", header, TensorKinds())))
        assert select.select([connection], [], [], 60)[0]

    assert worker.communicate(timeout=60)[1] == ""
    assert worker.returncode == 0

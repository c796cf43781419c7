"""`hubfleet audit --all` as a real process, against a stand-in for the API of a peer in a fleet of 4,000."""

import hashlib
import json
import re
import subprocess
import sys
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec

from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.head import encode_head
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.model.files import encode_weights
from tests.cluster.workload import WorkloadFactory, create_tensors

NAMES = [f"box-{index}" for index in range(4000)]
LAST_ROUND = 288
MODEL = encode_weights(create_tensors(0))
MODEL_HASH = hashlib.sha256(MODEL).hexdigest()
MAX_RESIDENT_BYTES = 150 * 2**20
MEASURED_COMMAND = """
import atexit, pathlib, runpy, sys
atexit.register(lambda: print(pathlib.Path("/proc/self/status").read_text(), file=sys.stderr))
runpy.run_module("hubfleet", run_name="__main__")
"""


def build_round(number: int) -> dict[str, object]:
    keys = [(index, number - 1) for index in range(len(NAMES))] if number else []
    if number == LAST_ROUND:
        keys.append((7, 0))  # Round 1 has included it, at the other end of the staleness window.
    updates = [
        {
            "update_id": f"{index}-{base_round}-{index:032x}",
            "peer": NAMES[index],
            "base_round": base_round,
            "sample_count": 10,
            "capped_sample_count": 10,
            "clip_factor": 1.0,
            "weight": 10 / (number - base_round) ** 0.5,
        }
        for index, base_round in keys
    ]
    hashes = {"record_hash": str(number), "parent_hash": str(number - 1), "model_hash": MODEL_HASH}
    return {
        "round": number,
        "hubs": [],
        "voters": NAMES,
        "metrics": {},
        "updates": updates,
        "rejected": [],
    } | hashes


def test_memory_and_requests_are_bounded(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3)
    fleet, name = workload.fleet, workload.fleet.names[0]
    status = msgspec.to_builtins(workload.get_status(name)) | {"round": LAST_ROUND, "model_hash": MODEL_HASH}
    fleet.kill(*fleet.names)
    roster = Roster(
        tuple(Member(index, item, "site", "unused:1") for index, item in enumerate(NAMES)), Settings()
    )
    genesis = Genesis.create(b"fleet", roster, MODEL)
    bodies = {
        "status": msgspec.json.encode(status),
        "head": encode_head(Ledger.from_genesis(genesis), 0),
        "model": MODEL,
        "holders": msgspec.json.encode({"holders": NAMES[:5]}),
        "symbols": msgspec.json.encode({"symbol_count": len(NAMES), "margin": 945}),
    }
    request_counts = Counter[str]()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            request_counts[self.path] += 1
            subject = self.path.partition("?")[0].rpartition("/")[2]
            body = bodies.get(subject) or msgspec.json.encode(build_round(int(subject)))
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *args: object) -> None:
            pass

    directory = fleet.get_peer_directory(name)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        config = (directory / "peer.toml").read_text()
        address = f'api_address = "127.0.0.1:{server.server_port}"'
        (directory / "peer.toml").write_text(re.sub("api_address = .*", address, config))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [
            sys.executable,
            "-c",
            MEASURED_COMMAND,
            "audit",
            "--all",
            "--json",
            "--peer-directory",
            directory,
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        server.shutdown()

    report = json.loads(result.stdout)
    assert (report["record_count"], report["model_count"]) == (LAST_ROUND + 1, LAST_ROUND + 1)
    assert {violation["check"] for violation in report["violations"]} == {"settled_once"}
    assert all("settled again in round 288" in violation["message"] for violation in report["violations"])
    assert report["symbol_margin"] == 945
    repeated_paths = {path for path, count in request_counts.items() if count > 1}
    assert repeated_paths <= {"/v1/status", f"/v1/rounds/{LAST_ROUND}"}
    resident_bytes = int(re.findall(r"VmHWM:\s*(\d+) kB", result.stderr)[0]) * 1024
    print(f"peak resident memory: {resident_bytes / 1e6:.0f} MB")
    assert resident_bytes < MAX_RESIDENT_BYTES

"""Creates a fleet with `hubfleet init`, and the first events of its record."""

import dataclasses
from pathlib import Path

import safetensors.numpy

from promise_check.dtypes import INITIAL_TENSORS
from promise_check.network import run_program
from promise_check.record import Recorder
from promise_check.running_variance import INITIAL_STATISTIC, STATISTIC_NAME
from promise_check.settings import Settings
from promise_check.workload import create_initial_weights

FIRST_PORT = 8000
INVENTORY_HEADER = "name,site,address,api_address"


def format_addresses(host_address: str, peer_index: int) -> tuple[str, str]:
    """Return a peer's `address` and `api_address`."""
    port = FIRST_PORT + 2 * peer_index
    return f"{host_address}:{port}", f"{host_address}:{port + 1}"


def provision_fleet(
    command: list[str], settings: Settings, host_addresses: dict[str, str], directory: Path
) -> None:
    """Write `peers.csv` and `fleet/` in `directory`. `host_addresses` has each peer's host name or IP address."""
    rows = [
        ",".join([peer, site, *format_addresses(host_addresses[peer], index)])
        for index, (peer, site) in enumerate(settings.assign_sites().items())
    ]
    rows.insert(0, INVENTORY_HEADER)
    if settings.has_eight_bit_batches:
        rows = [f"{row},{8 if index else 'batch_bits'}" for index, row in enumerate(rows)]
    if settings.nat_sites:
        cells = [
            "outbound_only",
            *(str(site in settings.nat_sites) for site in settings.assign_sites().values()),
        ]
        rows = [f"{row},{cell}" for row, cell in zip(rows, cells, strict=True)]
    (directory / "peers.csv").write_text("\n".join([*rows, ""]))
    weights = create_initial_weights(settings.parameter_count)
    weights |= {name: INITIAL_TENSORS[name] for name in settings.extra_tensors}
    if settings.has_statistic:
        weights[STATISTIC_NAME] = INITIAL_STATISTIC
    safetensors.numpy.save_file(weights, directory / "initial.safetensors")
    clock_prefix = ["faketime", "-f", f"-{settings.init_age_hours}h"] if settings.init_age_hours else []
    run_program(
        *clock_prefix,
        *command,
        "init",
        f"--inventory={directory / 'peers.csv'}",
        f"--model={directory / 'initial.safetensors'}",
        f"--output-directory={directory / 'fleet'}",
        f"--round-period={settings.round_period}",
        f"--collect-timeout={settings.collect_timeout}",
        f"--max-staleness={settings.max_staleness}",
        f"--heartbeat-interval={settings.heartbeat_interval}",
        *(
            ["--precision=compact"] if settings.precision == "compact" else []
        ),  # Old releases lack the option.
    )


def start_record(directory: Path, settings: Settings, seed: int) -> Recorder:
    recorder = Recorder(directory)
    recorder.append("settings", settings=dataclasses.asdict(settings), seed=seed)
    recorder.append("roster", round=-1, members=list(settings.assign_sites()), removed=[])
    return recorder

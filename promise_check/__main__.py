"""The command line. The exit status is 1 after any violation."""

import argparse
import asyncio
import dataclasses
import fnmatch
import json
import random
import shlex
import sys
from pathlib import Path

from promise_check.catalog import SCENARIOS
from promise_check.feature_scenarios.precision import PRECISIONS
from promise_check.machines import convert_fault_log, provision_machines, record_load
from promise_check.record import load_events
from promise_check.report import create_report, format_report
from promise_check.runner import run_scenario, run_scenarios
from promise_check.settings import create_large_settings


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_source(text: str) -> list[str]:
    """Return the `hubfleet` command of the source tree at `text`."""
    source_directory = parse_path(text) / "src"
    if not (source_directory / "hubfleet").is_dir():
        raise argparse.ArgumentTypeError(f"{source_directory} has no package hubfleet")
    return ["env", f"PYTHONPATH={source_directory}", sys.executable, "-m", "hubfleet"]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m promise_check")
    subparsers = parser.add_subparsers(dest="action", required=True)
    run = subparsers.add_parser("run", help="run scenarios on this machine, as root")
    scenario = subparsers.add_parser("scenario")  # Started by `run` inside new namespaces.
    provision = subparsers.add_parser("provision", help="create a fleet for separate machines")
    load = subparsers.add_parser("load", help="submit updates to a provisioned fleet, and record the answers")
    check = subparsers.add_parser("check", help="check a record")
    for subparser in (run, scenario, provision, load, check):
        subparser.add_argument(
            "directory", type=parse_path, help="the output directory; for `check`, a run's"
        )
    for subparser in (run, scenario, load):
        subparser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    for subparser in (run, scenario, provision):
        subparser.add_argument(
            "--command", type=shlex.split, default=["hubfleet"], help="the command to check"
        )
        subparser.add_argument(
            "--source", type=parse_source, dest="command", metavar="DIR", help="or a source tree"
        )
        subparser.add_argument(
            "--precision", choices=PRECISIONS, default="exact", help="compact makes every fleet start so"
        )
    for subparser in (run, scenario):
        subparser.add_argument(
            "--old-command", type=shlex.split, default=[], help="the release to upgrade from"
        )
        subparser.add_argument("--old-source", type=parse_source, dest="old_command", metavar="DIR")
    run.add_argument("patterns", nargs="*", help=f"names or glob patterns of: {', '.join(SCENARIOS)}")
    run.add_argument("--jobs", type=int, default=8)
    provision.add_argument("hosts", nargs="+")
    provision.add_argument("--peers", type=int, default=1000)
    provision.add_argument("--parameters", type=int, default=25_000, help="a multiple of 10")
    provision.add_argument("--collect-timeout", type=float, default=10)
    load.add_argument("--provisioned-directory", type=parse_path, required=True)
    load.add_argument("--duration", type=float, required=True, help="seconds of load")
    check.add_argument("--fault-log", type=parse_path, help="the faults of a run on separate machines")
    return parser


def select_scenarios(parser: argparse.ArgumentParser, options: argparse.Namespace) -> list[str]:
    names = [name for name, (_, settings) in SCENARIOS.items() if not settings.is_large]
    if options.patterns:
        matches = [fnmatch.filter(SCENARIOS, pattern) for pattern in options.patterns]
        if not all(matches):
            parser.error(f"one of the patterns {options.patterns} matches no scenario")
        names = list(dict.fromkeys(name for match in matches for name in match))
    if not options.old_command and any(SCENARIOS[name][1].starts_on_old_release for name in names):
        parser.error("upgrade needs --old-source or --old-command")
    return names


def check_record(directory: Path, fault_log: Path | None = None) -> int:
    events = load_events(directory)
    if fault_log:
        events += list(convert_fault_log(events, json.loads(fault_log.read_text())))
    report = create_report(events)
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    print(format_report(directory.name, report), flush=True)
    return 1 if report["violations"] else 0


def main() -> int:
    parser = create_parser()
    options = parser.parse_args()
    match options.action:
        case "run":
            directories = [options.directory / name for name in select_scenarios(parser, options)]
            failure_count = run_scenarios(
                directories,
                options.jobs,
                options.seed,
                options.command,
                options.old_command,
                options.precision,
            )
            print(
                f"seed {options.seed}: {len(directories) - failure_count} of {len(directories)} scenarios passed"
            )
            return 1 if failure_count else 0
        case "scenario":
            asyncio.run(
                run_scenario(
                    options.directory, options.seed, options.command, options.old_command, options.precision
                )
            )
            return check_record(options.directory)
        case "provision":
            settings = create_large_settings(options.peers, options.parameters, options.collect_timeout)
            settings = dataclasses.replace(settings, precision=options.precision)
            provision_machines(options.command, settings, options.hosts, options.directory)
        case "load":
            asyncio.run(
                record_load(options.provisioned_directory, options.directory, options.duration, options.seed)
            )
        case "check":
            return check_record(options.directory, options.fault_log)
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""Hosts that keep running while their reads, their fsyncs or their arithmetic go wrong."""

import errno

from simulator import store
from simulator.arithmetic import SUM_ERRORS, ErrorKind
from simulator.faults import processes
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import can_destroy_disk
from simulator.host import Host, can_misread_store

ERROR_PROBABILITIES = (1.0, 1.0, 0.3, 0.05)
LASTING_PROBABILITY = 0.4
"""The share of read and arithmetic faults that stay until the heal."""


def corrupt_reads(context: FaultContext) -> Steps:
    """Reads of one directory or of all return a flipped bit, EIO or ENOMEM. A restart meets the fault too."""
    rng, faults = context.rng, {}
    code = rng.choice((None, None, errno.EIO, errno.ENOMEM))
    prefixes = rng.choice((("",), ("",), store.VECTOR_PREFIXES, (rng.choice(store.PREFIXES),)))
    for host in context.select_targets():
        is_allowed = not can_misread_store(code, prefixes) or can_destroy_disk(context.fleet, host)
        if is_allowed and host.disk.read_fault is None:
            faults[host] = host.corrupt_reads(code, prefixes, rng.choice(ERROR_PROBABILITIES))
    if rng.random() < 0.3:
        yield context.draw_duration()
        for host in faults:
            host.kill()
        yield from processes.restart_hosts(context, list(faults))
    if rng.random() >= LASTING_PROBABILITY:
        yield context.draw_duration()
        for host in faults:
            host.repair_reads()


def corrupt_arithmetic(context: FaultContext) -> Steps:
    """A host that holds a role now computes wrongly in every role that it gets."""
    fleet, rng = context.fleet, context.rng
    kinds: tuple[ErrorKind, ...] = (*SUM_ERRORS, "model", "sha256")
    kind = rng.choice(kinds)
    role = rng.choice(("relay", "hub", "coordinator")) if kind in SUM_ERRORS else "coordinator"
    yield from processes.wait_until(context, lambda: fleet.find_hosts_with_role(role))
    (host,) = context.select_by_role(role)
    if host.arithmetic_fault is not None or (kind == "sha256" and not can_destroy_disk(fleet, host)):
        return
    host.corrupt_arithmetic(kind, rng.choice(ERROR_PROBABILITIES[:-1]))
    if rng.random() >= LASTING_PROBABILITY:
        yield context.round_time + context.draw_duration()
        host.repair_arithmetic()


def fail_syncs(context: FaultContext) -> Steps:
    """A process may die before it cleans up, and start again while the unwritten pages are still cached."""
    rng = context.rng
    targets = [host for host in context.select_targets() if host.disk.sync_fault is None]
    code = rng.choice((errno.ENOSPC, errno.EIO))
    prefixes = rng.choice((("",), store.VECTOR_PREFIXES, (rng.choice(store.PREFIXES),)))
    faults = [host.fail_syncs(code, prefixes, rng.choice(ERROR_PROBABILITIES[:-1])) for host in targets]
    if rng.random() < 0.5:
        for host, fault in zip(targets, faults, strict=True):
            fault.on_error = lambda path, host=host: host.crash_inside_disk_function(0, Host.kill)  # type: ignore[misc]
    yield from processes.wait_until(context, lambda: all(fault.error_count for fault in faults))
    yield rng.choice((0.0, context.draw_duration()))
    is_restarted = rng.random() < 0.6
    for host in targets:
        host.repair_syncs()
        host.cancel_pending_faults()
        if is_restarted:
            host.kill()
    yield from processes.restart_hosts(context, targets)
    yield context.draw_duration()
    drop_pages = rng.choice((Host.evict_page_cache, Host.lose_power))
    for host in targets:
        drop_pages(host)
    yield from processes.restart_hosts(context, targets)

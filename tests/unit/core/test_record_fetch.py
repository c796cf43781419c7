"""A fetch from another site starts at once, and is abandoned once it is late and the own site has a later ledger."""

import asyncio
from unittest.mock import Mock

import pytest

from hubfleet.dissemination.records import RecordExchange
from hubfleet.runtime.tasks import Signal

REMOTE, LOCAL = Mock(peer_id=1), Mock(peer_id=2)


def create_exchange():
    context = Mock(heartbeat_interval=0.0, ledger_changed=Signal(), is_in_site=LOCAL.peer_id.__eq__)
    context.ledger.round, context.tasks.spawn = 1, asyncio.create_task
    return RecordExchange(context, Mock(), Mock(), Mock())


def test_fetch_starts_before_any_other_callback_can_end_its_link():
    events = []

    async def fetch_record():
        events.append("fetch")

    async def run_fetch():
        asyncio.get_running_loop().call_soon(events.append, "link down")
        await create_exchange()._fetch_or_abandon(REMOTE, fetch_record())

    asyncio.run(run_fetch())

    assert events[0] == "fetch"


def test_late_fetch_is_abandoned_and_keeps_its_link():
    async def run_fetch():
        exchange = create_exchange()
        exchange.conflict_callbacks.append(report_conflict := Mock())
        exchange.transfer.fetch_ledger = lambda source: asyncio.Event().wait()
        exchange._latest_rounds = {REMOTE: 2, LOCAL: 2}
        with pytest.raises(TimeoutError):
            await exchange._fetch_or_abandon(REMOTE, exchange._fetch_ledger(REMOTE))
        assert not report_conflict.called and not REMOTE.close.called

    asyncio.run(run_fetch())

"""A peer starts while a roster change is being voted, so that its commit outdates the peer's quorum read."""

import msgspec
import pytest

from tests.simulation.test_membership import SETTINGS, run_fleet, submit_change


def start_during_vote(simulation, late, is_fenced):
    """Return the statuses of late while the new roster has outdated its quorum read."""
    late.kill()
    if is_fenced:
        late.restore_disk(late.disk.files.copy_files())
    others, is_commit_delayed = simulation.list_other_hosts([late]), True

    def delay_commit(host):
        context = host.peer.components.context
        may_adopt = context.may_adopt
        context.may_adopt = lambda ledger: (
            may_adopt(ledger) and not (is_commit_delayed and ledger.roster.version)
        )

    def has_voted_for_change(host):
        record = host.peer.components.state.acceptor.decode_voted_record()
        return record and record.body.change

    for host in others:
        delay_commit(host)
    submit_change(simulation, others[0], settings=msgspec.structs.replace(SETTINGS, max_staleness=100))
    simulation.run_until(lambda: all(map(has_voted_for_change, others)), 120, "the votes for the change")
    late.start()
    delay_commit(late)
    catch_up = late.peer.components.catch_up
    simulation.run_until(
        lambda: catch_up.has_read_quorum if is_fenced else late.get_status().round, 30, "the quorum read"
    )
    statuses = []
    catch_up.changed.subscribe(lambda: statuses.append((late.peer.get_status(), catch_up.has_read_quorum)))
    is_commit_delayed = False
    simulation.run_until(
        lambda: late.ledger.roster.version and late.get_status().is_voter, 120, "the next quorum read"
    )
    outdated = [status for status, has_read_quorum in statuses if not has_read_quorum]
    assert outdated
    return outdated


@pytest.mark.parametrize("is_fenced", [False, True])
def test_only_an_intact_peer_reports_its_round_while_it_repeats_its_quorum_read(is_fenced):
    with run_fleet(2, 3) as simulation:
        statuses = start_during_vote(simulation, simulation.hosts[-1], is_fenced)

        assert {status.round is None for status in statuses} == {is_fenced}
        assert not any(status.is_voter for status in statuses)

"""A peer whose parent changes stays in the tree of the heartbeats."""

import asyncio
import random
from unittest.mock import Mock

from hubfleet.consensus.broadcast_tree import BroadcastTree, Graft
from hubfleet.transport.channel import Message


class SampleHeartbeat(Message, frozen=True):
    is_stepping_down: bool = False


def test_new_parent_is_asked_for_the_next_heartbeat_once():
    first_parent, second_parent = Mock(), Mock()
    context = Mock(heartbeat_interval=2.0, rng=random.Random(0))

    async def forward_heartbeats():
        tree = BroadcastTree(context, Mock(channels=[first_parent, second_parent]), Mock())
        for parent in (first_parent, second_parent, second_parent):
            tree.forward_heartbeat(parent, SampleHeartbeat(), is_routine=False)

    asyncio.run(forward_heartbeats())

    assert [call.args[0] for call in second_parent.send.call_args_list] == [SampleHeartbeat(), Graft()]
    assert Graft() not in [call.args[0] for call in first_parent.send.call_args_list]

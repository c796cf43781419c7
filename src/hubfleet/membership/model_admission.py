"""Refuses a Replacement whose model the members could not store or run, before it is uploaded."""

from functools import partial

from hubfleet.archive.space import count_working_rounds
from hubfleet.components import PeerComponents
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.replacement import Replacement
from hubfleet.ledger.roster import Roster
from hubfleet.membership.member_drain import MAX_CONCURRENT_REQUESTS, PreparationState, PrepareChange, Step
from hubfleet.model.layout import Layout
from hubfleet.runtime.tasks import collect_responses
from hubfleet.runtime.text import format_list


async def check_replacement(
    components: PeerComponents, signed: SignedChange, replacement: Replacement, roster: Roster
) -> None:
    """Raise ChangeRefusedError unless the model fits. One that is no larger than the current is not checked."""
    context, current = components.context, components.layout
    if isinstance(model_format := replacement.format, int):
        model_format = context.ledger.find_model_format(context.genesis, model_format)
    try:
        layout = model_format.create_layout()
    except ValueError as error:
        raise ChangeRefusedError(f"the format of the model is invalid: {error}") from None
    is_larger = layout.model_size > current.model_size or layout.vector_size > current.vector_size
    if not (is_larger or context.memory_shortage):
        return
    request = PrepareChange(signed, Step.QUERY)
    fetch_state = partial(components.history.call_or_dial, request=request, response_type=PreparationState)
    replies = await collect_responses(roster.by_id, fetch_state, MAX_CONCURRENT_REQUESTS)
    states = {peer_id: state for peer_id, (state, _) in replies.items()}
    if is_larger:
        _check_disk_space(states, layout, roster)
    is_remedy = replacement.source_round is not None or not is_larger
    _check_memory(states, layout, roster, is_remedy, context.peer_id)


def _check_disk_space(states: dict[int, PreparationState], layout: Layout, roster: Roster) -> None:
    """Without a quorum that has the working space for the new model, no change could correct it."""
    required_bytes = layout.model_size * count_working_rounds(roster, layout.vector_size / layout.model_size)
    full = [
        key
        for key, item in states.items()
        if item.free_bytes is not None and item.free_bytes < required_bytes
    ]
    if full and len(states) - len(full) < roster.quorum_size:
        raise ChangeRefusedError(
            f"the model needs {required_bytes / 1e6:,.0f} MB of free disk space on {roster.quorum_size} members, "
            f"and {len(full)} of the {len(states)} that answer have less: {format_list(roster.list_names(full))}"
        )


def _check_memory(
    states: dict[int, PreparationState], layout: Layout, roster: Roster, is_remedy: bool, source: int
) -> None:
    """A box without the memory would stop training. A remedy, such as a rollback, needs only a quorum and source."""
    shortages = {
        peer_id: shortage
        for peer_id, state in states.items()
        if (shortage := state.memory_limit.describe_shortage(layout.buffer_size))
    }
    is_tolerable = is_remedy and len(states) - len(shortages) >= roster.quorum_size
    if shortages and not is_tolerable:
        names = roster.list_names(shortages)
        raise ChangeRefusedError(
            f"{len(shortages)} of the {len(states)} members that answer lack the memory for the model: "
            f"{format_list(names)}; on {roster.get_name(min(shortages))}, {shortages[min(shortages)]}"
        )
    if source in shortages:
        raise ChangeRefusedError(
            f"ask another peer than {roster.get_name(source)}, since {shortages[source]}"
        )

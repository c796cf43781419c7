"""Submits a delta that a test has made up, without downloading its base model."""

from hubfleet.errors import InvalidUpdateError


def submit_for_current_model(client, delta, base_round, **options):
    """Name the record of base_round only if the peer requires it, since not every peer can serve that round."""
    try:
        return client.submit_update(delta, base_round=base_round, **options)
    except InvalidUpdateError as error:
        if "base_record_hash is required" not in str(error):
            raise
    record_hash = client.get_round(base_round).record_hash
    return client.submit_update(delta, base_round=base_round, base_record_hash=record_hash, **options)

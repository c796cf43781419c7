from hubfleet.dissemination.duplicates import ChunkRequest, DuplicatePolicy


def create_policy(has_link_failed=False):
    """Return a policy with a request for chunk 0 from source 0, which started at time 0."""
    policy = DuplicatePolicy()
    policy.add_request(ChunkRequest(0, 0b1, 0.0, lambda: has_link_failed))
    return policy


def complete_request(policy, source, delay):
    policy.add_request(request := ChunkRequest(source, 0b10, 0.0, lambda: False))
    policy.remove_request(request, has_succeeded=True, now=delay)


def test_source_gets_a_duplicate_only_if_it_was_much_faster():
    policy = create_policy()
    complete_request(policy, source=1, delay=0.1)
    complete_request(policy, source=2, delay=4.0)
    assert [policy.get_excluded_chunks(source, 5.0) for source in (1, 2)] == [0, 0b1]
    assert policy.get_excluded_chunks(2, 12.0) == 0


def test_very_slow_source_is_excluded_for_a_limited_time():
    policy = create_policy()
    complete_request(policy, source=1, delay=15.0)
    assert [policy.get_excluded_chunks(1, now) for now in (19.0, 20.0)] == [0b1, 0]


def test_unmeasured_source_gets_one_duplicate():
    policy = create_policy()
    assert policy.get_excluded_chunks(1, 5.0) == 0
    policy.add_request(ChunkRequest(1, 0b10, 5.0, lambda: False))
    assert policy.get_excluded_chunks(1, 5.0) & 0b1


def test_any_source_gets_the_chunks_of_a_failed_link():
    policy = create_policy(has_link_failed=True)
    complete_request(policy, source=1, delay=4.0)
    assert policy.get_excluded_chunks(1, 5.0) == 0

"""The helpers of hubfleet.runtime."""

import asyncio

from hubfleet.runtime.lru_cache import LruCache
from hubfleet.runtime.tasks import collect_responses
from hubfleet.runtime.text import format_list


def test_cache_evicts_the_least_recently_used_values_above_max_bytes():
    cache = LruCache(4, len)
    for key, value in (("a", b"1"), ("a", b"12"), ("b", b"12")):
        cache.put(key, value)
    assert cache.get("a") == b"12"
    cache.put("c", b"1")
    assert list(map(cache.get, "abc")) == [b"12", None, b"1"]


def test_collect_responses_limits_concurrency_and_omits_unreachable_peers():
    running, counts, attempts = set(), [], []

    async def fetch_response(peer_id):
        running.add(peer_id)
        counts.append(len(running))
        attempts.append(peer_id)
        await asyncio.sleep(0)
        running.remove(peer_id)
        if peer_id == 1 or (peer_id == 2 and attempts.count(2) == 1):
            raise ConnectionError
        return 10 * peer_id

    responses = asyncio.run(collect_responses(range(4), fetch_response, max_concurrency=2, attempt_count=2))
    assert list(responses.items()) == [(0, 0), (2, 20), (3, 30)]
    assert (max(counts), sorted(attempts)) == (2, [0, 1, 1, 2, 2, 3])


def test_format_list_counts_the_omitted_items():
    assert (format_list([1, 2], 2), format_list(range(1202), 2)) == ("1, 2", "0, 1 and 1,200 more")

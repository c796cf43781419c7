import subprocess
import sys

PROGRAM = """
import psutil
from hubfleet.service.limits import trim_heap, tune_allocator

tune_allocator()
buffers = [b"x" * 2**20 for _ in range(100)]
del buffers[:-1]
before = psutil.Process().memory_info().rss
trim_heap()
print(before - psutil.Process().memory_info().rss)
"""


def test_trim_returns_the_free_pages_below_a_live_buffer():
    assert int(subprocess.check_output([sys.executable, "-c", PROGRAM])) > 80 * 2**20

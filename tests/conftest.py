"""Settings of every test process, and of the processes that it starts."""

import os

# OpenBLAS starts one thread per core when numpy is imported, and each busy-waits for 2**28 cycles by default.
# This sets 2**4 cycles, and leaves the thread count to the product.
os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")

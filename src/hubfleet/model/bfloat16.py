"""NumPy's bfloat16 dtype. Import this only where a tensor has it: ml_dtypes costs each process memory."""

from typing import Any

import ml_dtypes
import numpy as np

BFLOAT16: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)

"""Compares roundings of a float16 tensor that receives small updates. See journal/sixteen-bit-rounding.md."""

import numpy as np

from hubfleet.model.arithmetic import add_floats

VALUE_COUNT, START, ROUND_COUNT = 10_000, 1200.0, 1000  # The spacing is 1 from 1,024 to 2,048.


def round_sum(rule: str, values: np.ndarray, delta: np.ndarray, round_number: int) -> np.ndarray:
    total = values.astype(np.float64) + delta
    if rule == "nearest":
        return total.astype(np.float16)
    if rule == "random":
        return np.floor(total + np.random.default_rng(round_number).random(VALUE_COUNT)).astype(np.float16)
    output = np.empty_like(values)
    add_floats(values, delta, output, round_number)
    return output


if __name__ == "__main__":
    print("mean | noise | rule | mean and RMS error in spacings after 100 and 1,000 rounds")
    for mean, noise in ((0.4, 0), (0.64, 0), (0.01, 0), (0.1, 0.1), (0.1, 1)):
        for rule in ("nearest", "random", "golden ratio"):
            rng, cells = np.random.default_rng(0), []
            values, exact = np.full(VALUE_COUNT, START, np.float16), np.full(VALUE_COUNT, START)
            for round_number in range(1, ROUND_COUNT + 1):
                delta = rng.normal(mean, noise, VALUE_COUNT).astype(np.float32)
                values, exact = round_sum(rule, values, delta, round_number), exact + delta
                if round_number in (100, ROUND_COUNT):
                    errors = values - exact
                    cells.append(f"{errors.mean():.2f}, {np.sqrt(np.square(errors).mean()):.2f}")
            print(mean, noise, rule, *cells, sep=" | ")

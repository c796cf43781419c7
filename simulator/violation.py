"""The result of a failed check."""


class Violation(AssertionError):
    """checker is "P1" to "P5", "fencing", "exception", "livelock" or "timeout"."""

    def __init__(self, checker: str, message: str, time: float) -> None:
        super().__init__(f"{checker} at {time:.3f} s: {message}")
        self.checker = checker
        self.time = time

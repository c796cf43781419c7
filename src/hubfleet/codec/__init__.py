"""The encoding of vectors, and the checks that detect wrong arithmetic. No I/O."""

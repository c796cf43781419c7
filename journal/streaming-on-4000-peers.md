# Release 0.5.0 on separate machines

This answers questions 7 to 9 of [Where the time goes](where-the-time-goes.md), with the same method.

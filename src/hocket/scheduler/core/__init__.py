"""The state that every replica builds from the log. Pure: no I/O, no clock, no randomness."""

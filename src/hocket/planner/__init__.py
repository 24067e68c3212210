"""Periodic-phase placement as a pure library: views of records go in, and decisions come out.

Nothing here does I/O or reads a clock, so the live scheduler and the simulator run the same code.
"""

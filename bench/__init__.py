"""Benchmarks. `bench/run NAME` runs the module of that name."""

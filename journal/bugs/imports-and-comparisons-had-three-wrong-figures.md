# Imports and comparisons had three wrong figures

**Found by** independent tests of the manual and of the imports.

**Cause.** Rates were rounded to whole Gbit/s, which is 0 on a lab's links. The cost of evictions left out saving and loading. Under DRA a node's capacity has no GPUs, so it got the default of eight.

**Fix.** Rates under 10 keep three digits, and higher ones are as before, so the benchmarks' workloads do not change. The conclusion prints the sum. A node with no such capacity is counted by its label.

**Test.** `tests/sim/test_rates_of_slow_links.py`, `tests/sim/test_cost_of_evictions.py` and `tests/cli/test_gpus_under_dra.py`.

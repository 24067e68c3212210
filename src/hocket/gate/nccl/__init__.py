"""The tap for NCCL, in C. `tap.c` describes it."""

"""The trial of a tap, which `hocket doctor --nccl` runs as a job. `ranks` describes it."""

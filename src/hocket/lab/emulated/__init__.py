"""A stand-in for a training job: it waits as if computing, then sends real bytes."""

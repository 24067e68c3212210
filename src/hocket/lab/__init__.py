"""The cluster on one machine, with real processes and real bytes."""

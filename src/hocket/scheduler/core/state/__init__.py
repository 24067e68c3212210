"""The records, their indexes, the log's commands and snapshots."""

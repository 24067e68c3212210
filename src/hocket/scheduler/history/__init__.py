"""The history: finished jobs and past usage, in a database on each replica's disk."""

"""Opens the checkpoints of releases 0.2 and 0.4, which saved attributes that no hook gave."""

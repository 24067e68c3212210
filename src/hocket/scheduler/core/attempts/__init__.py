"""The life of an attempt, from its placement to its outcome."""

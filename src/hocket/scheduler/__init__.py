"""A replica: the replicated state machine, its store, and the shell that serves it."""

"""A replica of the scheduler: the replicated state machine, and the shell that serves it."""

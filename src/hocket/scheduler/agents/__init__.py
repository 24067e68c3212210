"""The scheduler's side of the agents: their sessions, their silences, and fencing their servers."""

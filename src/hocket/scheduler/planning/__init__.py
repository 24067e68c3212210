"""How the leader runs its planner. Start reading at `driver`."""

"""The agent's state machine. Pure: no I/O and no clock. Start reading at `state`."""

"""Opening the state that an earlier release stored."""

"""Reads the loops that a task's gates record, reports them, and notices when they stop."""

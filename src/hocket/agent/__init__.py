"""The agent: starts, adopts and stops the job processes of one server."""

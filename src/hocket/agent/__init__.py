"""The agent: runs one server's ranks as the scheduler desires. See docs/agent.md."""

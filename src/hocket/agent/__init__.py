"""The agent: runs one server's tasks as the scheduler desires. See docs/agent.md."""

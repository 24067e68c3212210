"""The agent: runs one server's tasks as the scheduler says. See docs/agent.md."""

"""What agents report, what operators change, and what happens when a server is silent."""

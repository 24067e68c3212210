"""What the history and a long queue of batch scripts cost."""

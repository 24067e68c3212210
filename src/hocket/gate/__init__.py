"""The few lines a training loop adds to wait for its turn. Standard library only."""

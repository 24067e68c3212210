"""What running jobs measure. Every replica keeps a copy in memory, and none of it is in the log."""

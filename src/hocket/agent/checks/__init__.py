"""The server's health check: running the operator's own, and the one for NVIDIA accelerators."""

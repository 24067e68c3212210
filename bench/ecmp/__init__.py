"""Seeing, steering and timing on the kernel's own ECMP."""

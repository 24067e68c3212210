"""Hocket places training jobs and times their bursts so that they take turns on links."""

__version__ = "0.6.0"

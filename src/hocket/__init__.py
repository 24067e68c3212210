"""Hocket places training jobs and times their bursts so that they take turns on links."""

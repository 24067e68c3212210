"""Frozen data that every other layer shares: the cluster, jobs, plans and messages."""

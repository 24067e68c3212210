"""A whole cluster on simulated time, where a seed replays a run.

The replicas and the agents' state machines are the production code. The store, the network, the
disks and the jobs' processes are stood in for, and misbehave as the seed dictates.
"""

"""What agents measure, and what follows from it. None of it is in the log.

Nothing that recurs may cost a replica's thread time for each server or running job. So reports of
loops and of use never reach that thread. Each relay and each proxy has a `Collector`, which sends
them on to the two collectors that keep that job's `Track`. The first of the two has a `Summary` for
the replicas whenever something has changed. Replicas poll for summaries, and ask for a job's
samples and latest figures when a person wants them.

Start at `collector` for the side of relays and proxies, and at `summaries` for that of replicas.
"""

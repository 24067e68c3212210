# A job's own crash during an outage of the scheduler can be taken for a cut (open)

**How it showed.** In the fault run all four ranks of a job exited with 3, within 0.1 s. Its history said "s27 went silent", and it ran again with no restart used.
Both relays were partly cut off, and were suspected first. But all three replicas had also been killed 3 s before the crash, and a new leader came 5 s after it.

**The cause** has two parts, and neither is enough alone.

- A shim that leaves does not call a peer whose task it knows to be gone. If that peer is still taking its own leave, it finds a closed port, and `Peers.take_leave` reports the first as unreached.
- After an outage the leader marks every server as silent until it reports, here for 0.3 s. `Evidence.silent_at_the_crash` takes any recent silence for a cut, if that server's shim missed a peer or was missed.

The run's records do not have the shims' lists, so the first part is inferred. No other rule blames so brief a silence, and the shim of s27 left last, by 0.15 s.
It was not repeated on a real site.

**No fix was tried.** The shim could leave out peers whose ports were closed, though a firewall that rejects looks the same. Or the core could ignore a silence that began with that mark and ended at once.

**The test.** `tests/scheduler/core/test_crash_in_an_outage.py` forces that order on four shims' rolls, and gives their lists to the core. It passes with either part left out.

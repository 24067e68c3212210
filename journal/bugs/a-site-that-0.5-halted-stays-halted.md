# A site that 0.5 has halted would stay halted after the upgrade

**Found by** reading, after an independent test of the core halted every replica with one `sbatch`.

**Cause.** An old log is replayed by the release that wrote it. So the entry that raised under 0.5 raises again in the packed 0.5, whatever
is mended since. The runbook's advice, to start a release with the fix, could not work.

**Fix.** `tools/replay_in_0_5.py` replays up to that entry, and then only moves the position and the epoch to the log's end.

| option | verdict |
| --- | --- |
| Mend the rule inside the archive. | No. It mends one halt, and the archive would no longer be what users ran. |
| Apply the entry without its proposals. | No. The raise may be outside any proposal. |
| Pass over the entry, and whatever follows. | Kept, with a bound. An entry is acknowledged only once it is applied, and a replica appends only after the position that it has. A leader that halts halfway has taken the position, so it can add one more entry. A longer tail proves that some replica applied the entry, and then the replay fails as before. |

Running out of memory never counts as a halt. A halted log is replayed twice, since the first state is spoilt.

What it cannot see: an entry among the last two that raises in a replay, but did not in a live replica. That needs a second bug, a state that differs from its own snapshot.

**Test.** `tests/scheduler/upgrade/test_halted_site.py`, on the store of a real lab that f0e1db66 halted.

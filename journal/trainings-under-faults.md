# Trainings under faults

The fault run passed while 104 bugs were there, because its jobs were single programs that die when they are told to. Users' jobs are scripts
around a trainer that exits with 0 when it is interrupted. So the run has sixteen more [schedules](../tests/faults/README.md#the-schedules), on two
clusters of their own: shutdowns, stops, time limits, leftover processes, and revocations with old disks and restores. No other schedule changed.

A trainer has finished only when its schedule makes a file. So a fault cannot come too late on a slow machine, and a script that goes on
before that has surely published half a model.

## What they find at 4c3e1ae

Two runs had twelve of the sixteen between them, with a stand-in for one function that the load needs. The two that restore need a newer
client. The two on a peer's word were run only on later code, where they showed that known issue in all 8 jobs.

| check | what it said |
| --- | --- |
| successes | 2 jobs succeeded half trained. |
| publishing | 20 commands ran on half a model. |
| sound saves | 18 sound saves were shown as killed, and 13 jobs failed that should have gone on. |
| revocations | Revoked people were served 314 times, and a revoked agent twice. |
| limits, leftovers | Nothing. Planted bugs show that they can fail. |

## What they found that was new

[A restore and an old disk together forgot a revocation](bugs/restore-and-old-disk-forget-revocation.md). The first try showed nothing, since the log was
told again within milliseconds. A tripwire now holds that commit up.

Two kinds of violation were the test's own. A script ran in a folder on its agent's disk, which was wiped. Its next `srun` said so and failed, and the script,
which does not look at exit codes, went on. Trainings now work in a folder that no fault strikes.
And two stops came as scripts with a trap were publishing. Such a script is taken for the trainer, and the checkpoint did not change any more, so the stops
were shown as failed and the jobs ran again. That is what [the rules](../docs/stops.md#who-gets-the-signal) say, so only a trainer that was interrupted now proves a sound save.

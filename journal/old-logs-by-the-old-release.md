# Old logs are read by the old release

This supersedes [old-formats](old-formats.md).

**The problem.** An entry must do what it did when it was written. So each changed rule kept its old version: 51 functions were marked for that in 0.3, and 122 in 0.4.
The old rules ran on today's records, so no field of `Attempt` could be renamed or dropped.

## The entries

| option | verdict |
| --- | --- |
| Go on replacing functions | 1,400 lines, growing with each release, and the records stay frozen. |
| Have the old release write a snapshot before the upgrade | Released code has no such step, and old disks and plain copies have entries. |
| Import the old modules under another name | Their imports are absolute, so they would have to be rewritten, and then be no longer the release. |
| Build the archive on installing | Installations and shallow clones have no history. |
| Run 0.4's own files as a process, from a committed archive | **Chosen.** 870 KB, with no compression, so that its bytes do not depend on zlib. It needs only msgspec. |

80 stretches of logs of formats 1, 5, 6 and 7 gave the same digest through the archive as in a checkout of 0.4. The tests keep 8 of them.

The history needs nothing from those entries. Replicas write its records from the state, and an entry only says that most have them.
A record that was on a disk but still in the state is written again, with another hash.

Nothing is written until a new leader's first entry, so a crash costs only time. Two things needed care:

- **An old leader may go on writing** while a new replica reads. That replica then meets another old entry, and begins again from the snapshot.
  This is slow but right. It also lets replicas be upgraded one at a time: in one run submissions were refused for 2.4 s at most. That is not promised.
- **No old entry may follow a new snapshot,** since no release could apply it. So a snapshot is only of a position after the last old entry.
  For the same reason the old log does not count towards the bound at which appending waits for a snapshot, or each would wait for the other.

## The records

| option | verdict |
| --- | --- |
| Keep 0.4's classes, and convert between types | A second copy of every record, for ever. |
| Ship 0.4's schema, and give each step whole records with their defaults | Easier steps, but every field of every job is walked in Python. Not built. |
| Steps on plain data, and the schema only in the tests | **Chosen.** A step must know that defaults are absent. |
| Rewrite the history once | A long job on every replica, and old backups would still need the steps. |

msgspec ignores a field that it does not know, so forgetting a step would lose data in silence. Three tests guard against that. One compares every field's name, default, place and words with 0.4's.
One looks for fields that decoding passed over. One compares what the API shows of 83 states with what 0.4 showed.

Those 83 were picked from 5,800, greedily, until each kind of value was in one. The first recording had no outage, no task's age and no measured use, because the generator made none.
Those were just the fields that were about to change. Still in no recording: learned recipes, bad links, pins, containers, and a few fields of restores. Only the first test guards those.

A wrong guess: I took a snapshot of 0.4 to hold only 0.4's fields. An attempt that began under 0.2 was a subclass, whose notes were encoded too, also into the history. They are now dropped by name.

## What it costs

On a busy machine, `bench/run upgrade`, with 12,000 servers and 120,000 jobs, of which 20,000 are in the log:

| run | 0.4's own start, s | the upgrade, s | longest turn of the event loop, s |
| --- | --- | --- | --- |
| 1 | 3.6 | 7.9 | 0.16 |
| 2 | 2.7 | 5.9 | 0.15 |
| 3 | 3.5 | 6.4 | 0.20 |
| 4 | 2.9 | 5.2 | 0.12 |

The state is loaded twice, so twice the time is about the least for this design. An old record of the history took 35 µs to read, where 0.4 took 22, before any step had been added.

## Real sites

`bench/run upgrade_site` upgrades a lab of three replicas. From 0.3 and 0.4 it has running jobs, a history, and a user who goes on submitting. Afterwards it requeues a batch script,
stops a gang for a checkpoint and shortens a limit, all under the old shims. Then it deletes every history, and restores a backup of each release. With `--crashes` it kills the replay, or all replicas, while 0.4 is replaying.
No job was lost, changed or run twice. These are single runs on a busy machine.

| from | crashes | no submission was taken for, s |
| --- | --- | --- |
| early 0.2 | 0 | 6.1 |
| 0.2 | 2 | 13.8 |
| 0.3 | 0, 3, 3 | 11.7, 12.7, 26.9 |
| 0.4 | 0, 0, 4, 6 | 11.3, 12.9, 29.2, 25.1 |

Five faults were planted to try the tests: a snapshot before the first new entry, no snapshot after the upgrade, a changed default, a field left unnamed, and a dropped charge. Each made a test fail.

## The shims of 0.2

The agent and the scheduler had rules only for those: a HOLD before SAVE, a list of finished peers, a fixed time limit, and a doubt about exits after a hang. They are gone, so a job that 0.2 started must end before the upgrade.

| if one still runs | verdict |
| --- | --- |
| Steer it like any other | It [publishes half a model](bugs/upgrade-in-a-stop-publishes.md). |
| The agent exits with an error | Its server looks dead, and may be switched off with its jobs. |
| The agent connects, names the job, and does not register | **Chosen.** It obeys no order, its server is not switched off, and it registers by itself once that job has ended. |

The price is that the ends of that server's other jobs are recorded only then. A job that 0.2 was stopping may never end by itself, so the message says which process to kill.
With real shims of 0.2 in the middle of a stop, nothing was published, and the job ran again after that kill.
One case is left open: if 0.2 was ending a hung job just as the site was upgraded, and that job exits with 0, it counts as a success.

This narrows a promise, and spoils the scenes of two reproductions, which upgrade a running job of 0.2: `upgrade_in_a_stop_publishes_half_a_model` and `upgraded_gang_waits_for_ever`.
Both now wait for servers that do not come up. `tests/agent/test_upgrade.py` has the new rule in their place.

## The second archive

0.5 is packed beside 0.4, and not around it as was planned: Python cannot import from an archive within an archive, so that would have needed a temporary file.
0.4 hands its snapshot to 0.5, which has the migration from format 7. A log of format 8 alone never starts 0.4.

The recordings of format 8 are 114 states of 5,000, two logs, a lab's backup and history, and a halted store. Two kinds were both called `Gap`, so the list of stored fields had hidden one.
In no recording: tickets and found tasks, containers, learned recipes, and reservations by tenant. Only the list of fields guards those.

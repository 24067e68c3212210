# The layout and the names

**The problem.** A maintainer from outside found some thirty private words, four classes named `Outcome`
and three named `Replica`, and the parts of a replica and of an agent loose in one folder each. The
architecture page said that one file had every timeout, while about 80 were elsewhere. What followed a
job's stop was decided by a chain of conditions, beside a table that told half of it.
[Renamed things](renamed.md) lists the result, and is the key to the journal's older pages.

## One step, by a script

Much other work was under way, so the move was a script that could be run again on any commit. Unfinished
work was carried across by running it on each of its commits, which leaves no conflict to resolve by hand.

| check | before and after |
| --- | --- |
| `events.jsonl` of `tiny`, `narrow` and `priorities`, two seeds each | the same bytes |
| 20 seeds of the replicas and agents on simulated time: counts of tasks, plans and faults, and the log's length | the same |
| `assert` statements in the tests | 1,735 both times |

The first says little, since the simulator uses hardly any of the moved code. The second runs it, and gave
the same again after the transitions became tables.

## A word for a job's part on one server

It was a "rank", which to PyTorch is a process.

- **Node rank** is right for its number, but a number cannot start or be gone.
- **Worker** is also a process to PyTorch, and a data loader's too.
- **Pod** would promise a container.
- **Task** is Nomad's word, and was chosen. Slurm's task is a process, but the two are the same under
  `srun --ntasks-per-node=1 torchrun`. In the agent it also meets asyncio's tasks.

The store's *vouch*, *seed* and *generation* were kept. We know no usual word for them.

## Timeouts

One file for all would have to sit below every package, and would mix the client's with etcd's. So each
of the four packages that wait has its own, and a test holds that. A duration that is part of a rule stays
beside the rule: changing a job's backoff changes what the log means, and should not look like tuning.

## A field of a job

A job's spec already travels whole from the client to the agent. What made a new field costly was the
command line, which listed each option twice, and the list of fields that the planner's process
shares between jobs. Both now go by the fields' names. Making the options from the spec itself was
rejected, since their help and their order are written for people.

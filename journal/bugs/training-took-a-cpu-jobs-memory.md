# A training took the memory of a CPU job that could not run again

**How it showed.** In an independent test of the known issues, a CPU job without restarts used 340 of its 384 MiB, and a training 3,000 of
3,072. After [the first fix](cpu-job-got-a-training-killed.md) the training lived, and the CPU job failed for good.

**The cause.** Both were given the last eighth of the memory, though only the CPU job held it.

**The fix.** The agent takes what such CPU jobs use off the limit of a new training that names no memory, as far as unused memory does not cover it,
and gives it back as they free it. A running training's limit never falls. If it already uses a new CPU job's memory,
that job is handed back unstarted, and avoids the server. CPU jobs that can run again are killed before those that cannot.

**The cost.** The two jobs above cannot both live, since they use more than there is. The training now fails at a limit of its own, about 2,730 MiB,
and is told to see `--memory`. So a training that needs over seven eighths must name it, or a CPU job beside it can make it fail.

**The first try** took off what the CPU jobs held, used or not, so that the limits added up. An independent test then had another user's
`sleep` kill a training at 2,850 MiB, on a machine with memory to spare.
**The second try** followed their use each second. Another test then had a busy CPU job kill a training that had started before it.
**The third try** went by the memory that the pool declares. Two tests then had a training killed at 2,850 of its 3,072 MiB on a machine with plenty, and a review found that the test of
a full training beside such a job had been dropped. It is back. Now neither job gives way until 95% of the machine is used, or of what a cgroup around them has left.
**The fourth try** counted other trainings at their whole shares. So the last to start on a server lost an eighth though the machine was half empty, and
could fail where 0.3 had run every job. That protected little, since the others' limits never fall. They now count at what they use:
`test_it_gets_all_while_another_training_leaves_that_much_unused`.

**What stays open.** Where the machine cannot hold both, one must fail, so the promises to both cannot be kept. That is the training, if it did not hold the memory and came later.
A training that does name over seven eighths comes first, and a CPU job that was there before it is killed if both fill
their memory. So is one that comes or grows after the training's start. One of them would have to wait, or run twice, and each is promised not to.

| ruled out, unbuilt | why |
| --- | --- |
| A fixed limit of seven eighths | It kills every training that this fix can, and also those with no CPU job beside them. |
| Offering only 84% of a machine, so that the margin comes on top | Every training would lose an eighth, and some that run today would be refused. |
| Taking back memory that a training uses already | Any user could then end a large, old training by submitting a CPU job. |
| Running the CPU job again, or holding it | It would start twice unasked, or fail under another name. |

**The tests.** The last eight in `tests/agent/executor/test_limits.py`, and `tests/scheduler/core/test_crowding.py`. They ran with the memory
controller of cgroups version 1 only.

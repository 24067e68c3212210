# Sets: ordinary jobs that start together

## The problem

Post-training runs unlike roles as one job, and fault-tolerant training runs replica groups that outlive each other. Slurm's `hetjob` was refused, and an array's elements start one by one.

## What we chose

**Each part is an ordinary job.** An attempt with several shapes would have touched every rule about attempts, and would still be all or nothing. Parts need only two things:
one decision that places them all, and a standby that lasts until all are ready. What one part's end does to the others is derived after each command, so no entry leaves a set torn.

**The pools' planners do not know of sets.** A layer above them merges a pool's parts into one request, which gets the queue, the latest start and the placement of any job.
The price is that small parts beside large ones wait for whole servers.

**One queue at a time.** Across pools we weighed three ways:

| way | what happens |
| --- | --- |
| each pool keeps its place until all have one | servers idle for as long as the slowest pool takes, and a short job cannot have them |
| places are always given back | two full queues pass the set back and forth for ever; `test_two_full_queues_do_not_pass_a_set_back_and_forth` has such a case |
| a place is given back, unless that pool has once let the set down | chosen |

Tests found two flaws in that:

- A quota that held either pool's parts, but not both, made the planner spin: giving one place back freed the quota for the other. Such a set now rests for 30 s between tries.
- Parts of one pool with different segments were two requests. The first could take a place that left none for the second, and the set then blocked the queue. They must now be alike.

**`--no-kill`** is one more case of a server that the script can do without. The first server's shim tells `srun` which servers the scheduler has given up, so a closed or silent port still frees nothing.

## Replica groups

`bench/run outages --groups 8`, on 3,000 servers for five days, with four seeds:

| huge jobs as | scheduler | goodput | they train | their wait for all servers |
| --- | --- | --- | --- | --- |
| one job | Hocket | 93.8% | 94.3% | 9.9 min |
| one job | Slurm, best-fit with expedited requeues | 87.6% | 84.9% | 486 min |
| 8 groups, a set | Hocket | 96.4% | 98.6% | 1.4 min |
| 8 groups, an array | the same Slurm | 95.5% | 97.9% | 372 min |

Nobody has checked the model against a real training. It assumes that:

- a group that is hit loses no work, and takes 7 minutes to load;
- the others stand still for a minute when it leaves, and again when it is back, which is subtracted afterwards;
- an array's groups do useful work before all have started, and pay nothing for being scattered, since traffic between groups is not simulated.

Slurm has only that one setting here, and not the best of four.

## A drill with torchft

torchft 0.2 trained a tiny model as three groups of one server, in a lab of four on one busy machine. Each minute for ten minutes, one group's server lost its power and rebooted.
Time counts as training if a group's committed steps were under 2 s apart. Each was run once, by hand.

| the groups as | some group trains | the mean group trains | restarts of groups |
| --- | --- | --- | --- |
| a set that fails apart | 96% | 89% | 10, each of the group that was hit |
| one job that restarts | 49% | 48% | 21 |

The one job lost much of that to its pause before a restart, which doubles when faults come so close together. It missed some of the faults for that reason, and it loaded no checkpoint.

## What is not done

A job's folder in memory does not outlive a restart in place. `/dev/shm` is private to a task, and keeping it needs an owner between attempts that is sure to wipe it.
An agent could hold the folder open, which wipes it if the agent dies. But its pages stay charged to the old attempt's cgroup, so the next attempt could exceed its share, and a CPU job could be placed on memory that is in use. The cgroup would have to outlive the attempt too, and the planner count it. That is from reading, and nothing was built.

# Where a job may run, and when it must leave

## The problem

"Where may it run?" had five answers: the planner's, that for CPU jobs, the validator's, and two counts before a move off bad hardware. The counts ignored exclusions
and the calendar, so a job was stopped off a sick server and then waited for hours. "Must it leave?" was answered by eight callers, each with its own choice of five predicates.

## Where

`model/fit.py` has six filters. Each gives servers and a sentence. They read a `Fleet`, an index of one pool that the state and each planner keep.

A filter that is asked about one server at a time would be simpler. It was not built, since the planner needs sets that thousands of jobs share, and a sweep over
100,000 servers for each sick one would stall a replica. A filter says what it goes by, so the planner knows when to ask again.

The validator now shares the filters with the planner, so a wrong filter fools both. It keeps its own checks of slots, pools, sizes and segments, and the tests' referees
have their own idea of what a job may use.

A move also counts only whole segments, and racks that are not cut off. A job stays if its tenant is over its quota, or if it would be held. Racks whose live
cables lead to different spines still count as connected here, though the planner knows better.

## When

`state/leaving.py` has a row for each of seven causes: the obstacles to asking a job, whether it is evicted instead, and whether a person wants it. `vacate` acts on that.

The first idea was a record of each order to leave, with one reconciler. Every cause already has a record of its own (a sick server, an entry, a finding), and
the leader looks at those anyway. A second record could only disagree with them.

## A stopped job's place

A job's claim grew with its wait since its last stop, so one that had trained for three days went behind all that came meanwhile. An evicted job was sent to the back outright.

Mean goodput with stops, on 15 sites with one seed each. One site moves by up to 4 points under any change, so these do not differ.

| a stopped job's claim | goodput | mean use of the guard |
| --- | --- | --- |
| as in 0.4 | 91.95 | 0.73 |
| counts from its submission | 91.95 | 0.74 |
| is at least that of any later job of its priority | 91.99 | 0.75 |
| the same, among jobs of its size only | 91.89 | 0.72 |

The third was chosen. The second looks like the plain cure, but a claim also falls with the expected run, and a job that has run for a while is expected to run longer. So its twin, submitted
a second later, could still pass it. The fourth lets any job of another size pass.

A stopped job also no longer counts as new, or as having come long after the first job. With that, 19 other sites gave 95.72 against 95.66, and the worst use of
the guard was 1.06 against 1.23. With five times the usual faults, three sites with two seeds gave 92.1 against 92.4.

A promise still comes first: a stopped job does not pass one that is overdue, or whose latest start it would break.

## Slurm's reasons

`squeue` said `Priority` of every queued job but the first. A list cannot ask the planner about 100,000 jobs, so the reason follows from the records alone: the backoff, the quota,
the servers in service, and whether the pool has a first job.

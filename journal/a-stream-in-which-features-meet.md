# A stream in which features meet

**The problem.** Most bugs of the last three releases lay where two features meet, and the random tests seldom got there. Of 1,033 generated attempts, 4 were in a reservation,
and 11 of 25 pairs of features met twice at most. The simulated replicas had no restores and no calendar. Five `Meddler`s each had their own makers and a few of the checks.

## What was built

A feature is one file in `tests/scheduler/simulation/features`. There are 13, and a seed chooses 3 to 6. Two streams use that choice:

| stream | drives | agents | checks after each entry |
| --- | --- | --- | --- |
| `simulation/stream.py` | three real replicas, each with its `Planning`, under faults and restores | real state machines | the promises; no job waits beside room; the leader's planner knows what a new one would |
| `generated` | the bare state machine, with a real planner or random decisions | report anything | twins and digests agree; servers hear of changes; stops lapse; logins; the planner knows what a new one would |

One stream for both was considered. Agents that lie break every promise that the first checks, and the second jumps over days, which costs the replicas 13 ms for each simulated second.

**A meeting** is an attempt on which both features took effect. To ask for one is not enough: a range counts only if the attempt was smaller than its full size, a quota only if it held the job back,
and a stop only if one was proposed. No CPU job can have a range, a segment, kept servers or a quota. Those four pairs meet when a CPU task shares a server with such a training. So all 78 pairs are counted.

**The referee of idle room** shares no code with the planner. It allows three waits beside room: a rival of the same queue may want those servers, the job would be spread while a better place may come,
or only part of its range fits while more may come. The first excuse is wide, since the planner's choice of a head is a heuristic. So the referee is strong on short queues, reservations and pools, and weak on a long common queue.

## Getting pairs to meet

| design | result |
| --- | --- |
| 100 seeds, each choosing its own features | 32 of 78 pairs met under 50 times; links with ranges, twice |
| each test adds the partners that it has met least; faults and stops prefer jobs that other features bear on | all pairs, in about 300 seeds |
| also small racks for links, a standing reservation, and waiting jobs counted at a restore | all pairs, in about 230 seeds, or 1,300 s of a busy core |

A seed takes about 5 s of a busy machine's core. Comparing every follower's planner at every round doubled the cost, so a follower's is compared at one position in 16 here, and at every round in `generated`.

## What it found

| bug | how it showed |
| --- | --- |
| A reservation that was added again took its jobs back (known) | P18, in 5 of the first 80 seeds |
| A job waited for a better place though every server that it may use was idle | idle room, 1 of 100 |
| A new leader gave up the kept servers of every job in a reservation, since its planner had no clock yet | drift, about 1 in 30 |
| The CPU planner kept a wrong end for a resumed job that had shrunk | drift, about 1 in 30; no decision read it |
| A CPU job that was adopted after a restore forgot whether it borrows, so a training got its memory too | P3, 1 of 120 |
| Replicas visited placed jobs in different orders when pods changed, so their notes differed | twins, 5 of 100 generated seeds |

**Wrong guesses.** Most early failures were the referees'. They knew nothing of releases, of drains that move jobs while stops are off, or of a limit that is set on a job which had none.
The comparison of planners had a hole of its own: `if rooms` was false for an empty collection, and one unsettled job hid every other job's room.

**Not covered.** Servers are not added or removed on the simulated replicas, the same backup is not restored twice, and no job leaves for the history. `generated` sends those commands, but judges no promise.
While a quota, fair share, the calendar or a bad link is in force, the stream does not judge latest starts. The referees of `tests/scheduler/queueing` do.

## Checks that changed

| check | change | as strict? |
| --- | --- | --- |
| The calendar's referee in `queueing/test_calendar.py` | An entry that is added again has none of the older jobs. | Stricter |
| `test_a_job_that_joins_a_reservation_gives_up_the_first_place` | The job leaves and joins by a change of the entry's tenants, not by its removal. | Same assertion |
| P2's count of restarts | It counts the attempts that were placed, since numbers jump at a release. A released job has none. | Same without restores |
| P3, slots under a live process | A forgotten attempt may run on a server that is not usable. | Same without restores |
| P13, a stop fails no job | Not if the attempt ran to its time limit. | New excuse; no older world had both |
| P13, a stop fails no job, after a restore | Not if the order to save was in the forgotten log. | New with restores |
| A sound attempt outlives a restore | Not one that the log had told to stop, though its agent had yet to hear. | New with restores |
| P13, stops that are switched off | A drain's move, or a training that needs a CPU job's cores, may still ask. | New excuses, both documented |
| A CPU job that a training ends | Judged once for each command, as before, by a referee in place of a subclass. | Same |
| Kept servers | A CPU job may start on them. In the mixed stream alone, they may give way as `broken-servers.md` says. | Same in the older worlds |
| A range's time limit | It may be any that the job has had during the attempt. | Same without updates |
| P14 | For 2 s after a higher priority has started, the first job is not judged. An infinite bound no longer fails. | Slightly weaker, by a documented exception |
| A job's age | A limit for a job that had none does not ask for more. | Stricter |
| The `Meddler`s' tests | Their checks are in `generated/checks.py`, on every seed. | The same checks, on other workloads |
| No job is stranded | At the end, queued jobs are cancelled as well as run, since some can no longer fit. | Weaker for queued jobs, which the simulation's P11 covers |

## A long run of fresh seeds

At 512f0ab1, `bench/run simulation --stream --fresh` failed on 10 of some 1,300 seeds. They had six causes, of which five were the product's. All ten pass at that commit with these mends added.

| seeds | cause | mend |
| --- | --- | --- |
| 454826732, 454826970, 454828015 | A leader that reached only one other replica had a clock days ahead. A launch of a second ago looked late, and was called off. | A launch's delay goes by the slowest clock. |
| 454827001, 454827498, 454827869 | Best-fit counted all servers for the first job, so a job waited in its own empty reservation. | Backfill first starts jobs on the servers that the first may not use. |
| 454827306 | A range was fitted to idle servers that were kept for the first job, so it neither shrank nor started. | It is fitted to what it is offered, and shrinks at once if no job's end can give it more. |
| 454826936 | An agent that registers lists tasks that it is still starting. The log took that for their start, and dated their ends too early. | The status says so, and such a start bounds no end. |
| 454827615 | An adopted job forgot its dependencies. Once released it could start beside one of them, as 214400699 then did. | A release makes it wait for them again. |
| 454827405 | The referee: P14 lets a promise count a job with no limit that keeps its servers, and the referee did not. | The referee's bound counts those servers. |

Some 1,600 further seeds, on four later commits, failed five times. One was 214400699. A quarter of the seeds had restores added, as did the first three here.

| seed | cause | mend |
| --- | --- | --- |
| 399186505 | An element that got its record while its array was held for its key kept its restarts after the release. | The release reaches such elements. |
| 399186315 | The referee compared the replicas 2 ms after an entry was written. | It waits again if an entry comes meanwhile. |
| 399186651 | The referee took the placed jobs of a first backup for adopted ones, and judged a fenced task's charge again. | It judges no adoption at the restore itself. |
| 740060858 | A job kept servers that another keeper had ceded to the calendar. A new planner gave it no room in its first round. | Rooms that overlap are tried again once servers are ceded. If it heard of the two in the other order, the keeper that had ceded lost all its room. It now cedes just the servers that the other has. |

Seed 70054 fails before 56cdd4fd and passes with it. That commit let the referee accept a charge that two logs had each guessed.

**A wrong guess.** For 454826936, any start that no server had measured was at first distrusted. But such a start still bounds the end of a task whose report was delayed, and a test showed that.

**Left open.** If a job is placed by a clock that is far behind and is then set right, its launch still looks late. It is called off only if the calendar has also closed its servers since.
The correction looks just like an outage that the uptime has missed. Counting from the fastest clock at the placement would spare it, but would miss a truly late launch whenever that clock was then lost or set back.
That breaks a promise, where this costs a start. So it is a known issue, with an expected failure.

## With loans, the tap and priorities

Some 1,350 fresh seeds failed twice. Some 370 more, two thirds of them with loans, priorities, restores and stops together, failed three times. All five were the product's, and pass with these mends.

| seed | cause | mend |
| --- | --- | --- |
| 847822549 | A met claim started an element, and its array moved on only after the next command. The replicas agreed, but the referee, which applies one command at a time, did not. | The agenda is worked on after claims too. |
| 611526589 | Servers were kept from the head for the first job, and held from the first job for the head. Neither started. | Nothing is held from the first job then. |
| 733100068, with pools | No small job could join a server that the head was thought to await, though it excluded it. | It awaits only servers that it may use. |
| 733100202, with links, pools and quotas | The same. A job of 2 accelerators waited behind a head that excluded the only server with room. | The same mend. The seed fails at 835a7e7c. With that mend switched on only 1 s into the wait it passes, and with the one for 611526589 it does not. |
| 620894254 | A released borrower was evicted and released again, and a restore forgot that. Its cancellation was taken as final, and neither run was charged. | A job that can be evicted may have run again. |

For 611526589, the held servers were at first offered only after the rest. The first job then took a spread place that spoilt the head's.
What the two changes to the planner do to waits has not been measured.

Two older seeds were traced at e14d3a58. Seed 521866387 passes there with 6ebcd944, the release of an array's elements.
In 521866729 one report ended a stopped attempt, adopted the next, and rightly failed that at its time limit. The referee blamed the stop, and now judges the attempt that failed.

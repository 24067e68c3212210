# Lending, and taking back, in bulk

**The problem.** On 100,000 servers, 31,000 borrowers took about 200 s to start again, and an array took lent servers back a hundred elements in each grace.
The planner alone showed why. A borrower's start went over all servers about six times, and over the whole front of its queue three times. An owner's start priced every lent server.
A call made eight starts, and each call put the owners' queue in order again.

**The limit.** A start changes a dozen records in the planner and is confirmed once, which is about 0.1 ms of Python. The replica needs several times that, so a planner near 0.1 ms is not the limit.

**The method.** The planner ran alone, in processor time, with a made-up log that confirms each decision. The machine was busy, and like runs differ by up to a third. Each figure is of one run.
*Made-up* is a site with the load of `bench/run peak` and no queue. *Saved* is that benchmark's own site, with 63,000 jobs in the planner's queue.

| scene | site | before | after |
| --- | --- | --- | --- |
| a borrower starts again, of 14,400 | made-up | 3.4 ms | 0.18 ms |
| the same, of 21,900 | saved | | 0.15 to 0.27 ms, in calls of 0.4 s |
| 16,000 separate owners of 1 to 16 accelerators | saved | 127 ms each, under the profiler | 0.6 to 0.8 ms each |
| an owner of 16,000 servers that declares a ring | made-up | 1.5 s | 0.55 s |
| the same as 128 parts | saved | 2.3 s, after minutes of waiting for a better place | under 0.5 s |
| an owner of 16,000 servers that declares nothing | saved | 2.2 s under the profiler | 1.7 s |
| an ordinary owner | made-up | 17 to 19 ms | 8 to 12 ms |
| the restart of 16,384 servers | saved | | 0.45 s |

## Borrowers: the same choices, from indexes

A call reads the site once (`Vacancies`) and the front of the queue once (`Foremost`), and keeps both up with its own starts. Room only shrinks during a call, so a borrower that cannot start is dropped until the next.
If 128 borrowers wait and have room, a call makes up to 1,024 starts. Only then does a choice differ: a borrower that refuses a place across racks is not offered another in that call.

| change | ms for each borrower, under the profiler |
| --- | --- |
| before | 4.3 |
| the two indexes, compiled holes, and large calls, but the window rebuilt for each job that moved up | 1.0 |
| the window takes one more job | 0.6, on the saved site |

Six sites with quotas and loans (`few-teams`, `many-teams`, `itp-early`, `itp-pods`, `theta-pods`, `thetagpu`; one seed, a stride of 32) made the very same 21,691 starts before and after the changes on this page, but for the last few to the rush and to ranks.
On the made-up site, the same 15,624 borrowers were evicted, and started again on the same slots in the same order.

**Not built:** sorting the front once and starting it all. That is simpler, but changes which tenant gets the last room, and showing that goodput had not suffered would have taken hours of simulation.

## Owners: a rush

An owner's start is a choice among all waiting jobs, a promise worked out over all servers, and a search for whom to evict. None of that can be made a hundred times cheaper and stay the same.
But where room is plenty, the choice does not matter. So a call that has made its usual starts goes on in queue order (`packing/rush.py`), with jobs that fit in a rack, at prices that it works out once (`lending/cheapest.py`).
It prices the batch as one job, since later owners take the servers that the first has had emptied. A test compares the work that borrowers lose with that of owners that come one by one, and it is no more.

Round robin over the lines would undo fair share where room is short. So jobs behind the window follow only if all that wait can start, or one user has them all.
The rush never began on the six simulated sites. So it was forced there, after two usual starts and with no least room, and then placed 308 jobs.
Goodput moved by -0.8, 0, 0, +0.1, +0.3 and +0.6 points, where chance moves a site by about 0.7. That is weak evidence: **no simulated site has floods of thousands**.
Forced likewise, it placed 1,300 jobs in the hostile streams of `tests/scheduler/queueing`, and their referee found nothing.

| change | ms for each owner |
| --- | --- |
| the rush, under the profiler | 127 to 2.2 |
| surveying only the rack that changed | 0.25 less |

An array shows the planner 100 elements at a time, which gave 300 a second on the saved site. Its batches now double while elements hold claims.
On 500 real agents and a busy machine, the last of 4,000 elements started after 19.5 s, with a grace of 10.

## Wide owners

The search for evictions went through 22,000 borrowers and 3,000 racks in Python for each of its options, and growing an order of ranks took the square of the job's size: 1.2 s for 36,000 servers. Both now use arrays.

**A wrong guess:** that the set of 128 parts was slow only to place. Its parts declared the same ring but different loops, so they were not taken for replicas, and the set's traffic was guessed as if nothing were known.
On the saved site that guess made every place 2% worse than fair, and the set waited minutes for a better one. Parts of one size and mesh now keep that mesh.

## What stands in the way

- **The replica.** In a real refill of 19,998 borrowers, which took 42 s on 16 shared cores, the leader computed 87% of the time and the planner used 0.26 of a core.
- **Each call looks at the owners' queue,** which takes about 0.1 s on the saved site. That bounds arrays, and a rush where fair share has to decide.
- **No rush** is made of jobs that span racks, or while a job that needs half of the idle servers waits. Those start at 8 a call, about 30 a second on the saved site.
- **A borrower's start still reads one number for each rack,** in compiled code: 0.04 ms for 3,000.
- **A wide job that declares nothing** needs a round of over a second, mostly for the matrices that it may have.
- **An urgent job of 40,000 servers** took 1.0 s under the profiler to choose 71 jobs to stop. Nothing more was measured of stops in bulk.

# Evictions in steps, and ends that are booked later

## The problem

On 100,000 servers on separate machines, an owner of 16,000 evicted 31,400 tasks and started after 66 s, where the promise is the grace plus 10 s, so 20.
One entry stopped all the borrowers, and took 4 s on every replica. Each end then cost the replicas' one thread 1.3 ms, of which no part was much over a quarter.

## The limit

A borrower's grace begins when it is told, and the owner needs the last of them. So the time is a sum: the decision, the telling, the grace, the last ends, and a wide start.
At 10 µs a message that is 10.6 s for 22,000 borrowers. The ends come at the pace of the telling, and add nothing as long as each is cheaper than an eviction.
A whole end is not: it takes about 200 µs in the core alone, and four to six times less was out of reach in Python.

## The design

- **A claim has a cursor.** The whole start is checked and the claim is stored, before any but the first 400 tasks are told. Each later entry tells 400 more, the smallest claim first. If the claim ends, the rest stay.
- **An end has two halves.** The entry that hears it frees the slots, measures the task, and keeps both exit and times in the server's record: a *departure*. A later entry books it, through the same function as a prompt end.
- **Booking makes way.** While 1,024 servers are claimed or starting, departures wait, for 20 s at most. Evicted jobs are not queued until then, so the planner does not place them beside the owner's start.
- **A departure makes no new orders.** The agent hears with the owner's launch, or at the booking.
- Only ends of jobs that are stopping can wait, and not those of a stoppable gang, whose other tasks await them for their signal. An entry books its first 100 attempts at once, so ordinary use sees no change.
- Meanwhile the replica counts as being in a rush, and a late digest does not hurry. Digests are never paused, since their period is a promise. This gain was not measured by itself.
- A restore books all departures first. The first entry of an epoch evicts nobody, since it may hold that restore.

## What each change gained

The pure core in one process, in processor time: 16,000 servers and 22,686 borrowers of the benchmark's sizes. Other work shared the machine, and runs differ by up to a half.

| change | measured | before | after |
| --- | --- | --- | --- |
| the cursor | the longest entry of the eviction, ms | 1,179 | 122 to 136, nearly all of it the check of 16,000 servers; later ones 43 to 62 |
| departures, with reports in one command | from the first end until the owner is placed, s | 6.6 | 0.74 to 0.96 |
| | the booking that follows, s | 0 | 3.1 to 5.1, in entries of 37 to 57 ms |
| a claim's progress indexes nothing | an end, if 4,000 servers report in order, µs | 1,056 | 289, as in a random order |
| no evidence is sorted while no task has ended | an eviction, µs; three pairs of runs | 44, 56, 50 | 30, 30, 34 |

## Options and wrong guesses

| option | why not |
| --- | --- |
| Tune the end, and book it at once | Its profile is flat: the largest function has 4%. A short cut for a job of one row gained nothing that could be measured. |
| A relay reports "these servers are empty", and the ends follow | The log would have two tasks on a slot, and a server that died in between would lose its exits and charges. A departure costs 30 µs, and loses neither. |
| Derive the stop orders from the claim, and record the evictions later | It might take half off the telling, but the ends would then set the pace, for a gain of about 1 s. And a ticket carries its job's stop orders, so each launch would need a second copy of the rule of stopping. Not built. |
| Place the owner on standby during the grace | It would hide half of a wide start. But the log would again have two tasks on a slot. Not built. |
| Do the backlog after an entry's commands, and count in `Changes` | Built first. The simulation applies an entry piecewise, and its state then differed from the replicas'. |
| Book 200 ends in each entry | That took over 70 ms on a busy machine, and was the largest part of bystanders' waits. It is now 100. The table above is of 200. |
| Let ends wait for 10 s | At full size the first ends came 5 s before the last, so their booking began 5 s into the owner's start. |

## What it costs

- After a wide eviction, borrowers are queued again up to 20 s later, and count against their tenant's limit on loans until then.
- A command that raises can be voided, but the backlog cannot: a bug in booking an end would halt the replicas, as one in the agenda would. Only ends in bulk go that way.
- The fix caused two bugs: [savers looked unable to save](bugs/a-late-booking-made-savers-look-unable-to-save.md), and the simulator evicted only an owner's first 400 tasks.

## Real runs, and what stands in the way

Single runs of real replicas and agents on one machine. The three of `bench/run peak` at full size had a profiler and 16 cores, and the leader lacked a core for a fifth to a third of the time. Times are in seconds from the submission.

| site | borrowers | the last is told | the last is gone | the owner is placed | its last task runs |
| --- | --- | --- | --- | --- | --- |
| 3,500 servers, with no relays; before | 28,000 | | | | 38 to 52 |
| the same, after | 28,000 | | 14.2 | 14.2 | 15.3 |
| 8,000 servers; the leader is killed as the ends come | 1,485 | 0.7 | 10.8 | | 12.4 |
| 100,000; servers still flapped after a cold start, so the first ten decisions were refused | 22,079 | 15.6 | 25.6 | 26 | 43.3 |
| 100,000, just after a storm | 22,176 | 6.5 | 16.5 | 18.5 | 41.8 |
| the same run, as a set of 128 parts, beside a snapshot | 19,995 | 8.7 | 18.7 | | 21.1 |
| 100,000, just after a storm, with ends that wait for 20 s | 22,101 | 5.5 | 15.5 | 17 | over 70 |

**No run at 100,000 servers has met the 20 s.** The owner is placed after 17 to 18.5 s, and a start of 16,000 servers then takes 6 s at best on that machine.
In each of the three runs of one wide job, relays moved or lost thousands of agents during that start. In the first two, ends waited only 10 s, and their booking competed with it too.

Up to the placement, the decision takes 1 to 2 s and the telling 4 to 5. Of the leader's 3 s of processor time in the telling, about a third is the core, a third the orders, and the rest the planner's feed, the log's lines and digests.
So meeting the promise needs a wide start of 3 s, or one that overlaps the grace, as a set's does.

Three entries still take over 100 ms, since each looks at all 16,000 servers once: the claim (120 to 160 ms), the placement (100 to 185), and the owner's last exit (180 to 240).

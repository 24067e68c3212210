# The calendar on a full site

## The problem

At 100,000 servers, a maintenance that was announced a minute ahead brought 21 elections, and 191,607 accelerators were still lent 45 s into it. One drained server in a reservation by count brought five elections a minute.

The pure core showed why. Its state was that of `bench/run peak`: 65,763 running jobs, 200,000 waiting, and 16 entries. These are single runs in processor time, on a busy machine.

| work | before, in one piece | now: the longest piece | now: in all |
| --- | --- | --- | --- |
| find the 51,502 jobs that must leave | 2,120 ms, again by each new leader | 44 ms | 2.3 s on each replica, once |
| take them, as commands | in the above | 41 ms | 1.8 s |
| apply those | 3,325 ms, in entries of thousands | 50 ms for 500 | about the same |
| a reservation of 64 by count: the entry | 2,462 ms | 42 ms | |
| the same, of 60,000 | 2,870 ms | 88 ms | |
| choosing for either, on one replica | in the entry | 90 ms | 1.1 s |
| search for a replacement | 1,548 ms, every 5 s while none is found | 87 ms | 1.5 s, and then only what changes |
| the entry that replaces it | 1,297 ms | 11 ms | |
| remove an entry | 85 ms, and more for each loan | 37 ms | |

**The limit** is the grace of 10 s, and two messages of 10 µs for each of 53,578 tasks: 11 s from the first eviction. The aim here is the promise, though, and not speed: nobody is to leave earlier than needed.

## Evictions

**Who remembers.** `Approaches` has the jobs that will have to leave, by the date at which each is due. Every replica keeps its own, so a new leader has it ready. What has been done is in the log already, as stopping jobs.

A cursor in the ledger was the other option. But jobs are due at different dates, by their graces, so a sweep by server would have to go round for as long as an entry is near, in every entry of every replica. And only the leader knows the date that most clocks have reached.

**When.** The log is counted on for 1,000 tasks a second, and 5,000 fit in the usual slack. For each date, the tasks that are due by then, less what that pace can do until then, must be told now.
So a small site behaves as before, and 53,578 tasks begin 49 s early. They lose 22 s each on average, and those that end in time by themselves are not counted. `MakeWay` says how early it is, and the log judges the job anew, so an entry that has been put off evicts nobody.

**How fast.** If the notice is too short for that pace, batches of 500 go ten times a second.

These are single runs of `bench/run peak --parts maintenance`, with a minute's notice. None had an election that no fault caused. Other changes landed between them, and the first had half the cores, so the rows do not isolate one change.

| design | borrowers' tasks | told: half, 90%, all, s | all gone, s | accelerators lent at 60 s |
| --- | --- | --- | --- | --- |
| one batch at a time, 16 cores | 53,578 | 48, 74, 82 | over 93 | 48,136 |
| eight batches on their way, 32 cores | 43,502 | 22, 31, 38 | 48 | 0 |
| no timer while behind, 32 cores, and the leader killed at 24 s | 53,578 | 13, 21, 33 | 43 | 0 |

**A wrong guess:** that one batch at a time would do, since the leader gives them a lane. It did in the script of 48,000 borrowers on 6,000 servers, where the last was gone 23 s early.
But at the full size the leader appended four to six entries a second, and a batch took two or three of them to go round. That was 650 tasks a second.

**A second:** that a pause of 0.1 s means ten batches a second. A timer costs two turns of the loop, and those took up to 0.15 s. The second run's entries show it: many had exactly one batch, and for five seconds the sweep found too few jobs.
The duty now sets no timer while it is behind.

## A count's servers

The replica that is asked chooses in steps, and the command carries its choice. The log checks it, at a cost that follows the count. The state may change meanwhile, which can make the choice a little worse, but a server that a rival has taken makes it void, and it is made again.

The planner could choose instead. But it knows one pool, is not always ready, and would have needed a second copy of `free_s`. Stopping at the first good servers does not help either: on a full site there are none.

Replacements go the same way. After a search in vain, the leader collects the servers and jobs that change, and tries only those. A change of the calendar, of a recipe's saves, of the clock or of the leader has it try all again, in steps.

## What stands in the way

- The leader's thread is full during a maintenance, and telling is only about a seventh of that. Snapshots took 17%, digests 11% and ends 11%. It appends about three entries a second, and each has 100 ms of work at most. That was the second run. In the third, the slowest 1% of reads took 1.4 s, and of acknowledgements 2.0 s, with the leader's death among them.
- Choosing a count's servers takes about 100 turns of the loop, so a replica whose turns last over 40 ms cannot finish within a request's time. That was not tried.
- If `--min-run` is under a minute or two, a borrower that is told early may start again on the same servers, and is then evicted again.
- The first entry after an outage judges every delayed launch, at 27 µs each. It cannot be spread, since their orders go out at once.
- Switching stops off with 3,525 jobs asked took one entry 217 ms. A fence of 500 servers took 69 ms, and a request may name 1,024. An entry that names 60,000 servers took 168 ms.
- The watchdog still glances at each stopping job every second: 38 ms for 48,000, before it skipped those that have begun. It now proposes 2,000 remedies in a sweep at most. With 24,000 silent servers, the survey took 23 ms and the search for crowds 31.

# A planner whose cost follows the front of the queue

## The problem

At 100,000 servers under everyday load, one round of the planner took 5 to 7 s with nothing wrong, and 80 s when 45,000 servers fell silent. At 20 s it is killed as hung, and its successor
began with the same round. No benchmark had shown this, since none of their jobs excluded a server or asked for memory, and their calendar was empty.

Three things grew with the whole queue or site. Each job was *marked* by itself with the servers that the calendar or their equipment bars to it. Each job with an exclusion had its own
copy of those, 4 MB. And every call put all users' foremost jobs in order three times for each pool, though nearly all of them waited for a quota.

## The limit

A small start must read each user's first job and place one: 200 jobs at 10 µs, and the 20 ms of a start on an empty queue. So about 22 ms. A change of the calendar need touch only the
jobs whose marks change. A briefing must at least decode each request: 129,000 at 4 µs, or 0.5 s.

## The design

- **Barred servers are a shared mask and a short list** (`ServerSet`), which are never joined. A mask is counted by rack once, and each list is taken off that.
- **Marks belong to a kind of job** (`Kinds`). A change puts kinds in doubt. A job that is read gets its present marks, so no decision goes by old ones. The others move to their new lines,
  6,000 at a time, and a further change does not begin that anew. `fit` is asked once for all kinds to which the same entries are near.
- **The front has only jobs that could bear on a decision.** Behind a user's first job that is too large for the quota's rest, no larger job matters. A line that a long calendar has split
  counts, after the first four, only if it has more servers open than all before it.
- **The order is kept until something changes,** for each tenant and as a whole. So a call that starts borrowers does not look at owners.
- **Each loop has a budget.** A call weighs 6,000 jobs. A pool that has used up a round leaves the others to the next. CPU jobs that fit nowhere are tried from a cursor.
  A round of facts is cut by its cost, in which a wide job counts for its servers.
- **A briefing has waiting jobs and borrowers by the column,** and tells the time, so that jobs are filed rightly at once. A new maximum delay, or switching stops, takes no briefing.

## What each change gained

The feed and planner in one process, on the state that `bench/run peak` saves at 100,000 servers: 66,000 running jobs, and 63,000 that the planner sees waiting. The figures are processor seconds.
Other work shared the machine, and runs differ by up to a half. Ranges are of two or three runs, old and new alternately. Other figures are of one run.

| the longest round after | at first | masks and kinds | the order kept | at last |
| --- | --- | --- | --- | --- |
| a briefing | 12 to 14 | 0.5 | 0.6 | 0.12 to 0.14 |
| a small job arrives | 5.0 to 7.0 | 0.31 | 0.08 to 0.21 | 0.04 to 0.09 |
| a 17th entry of the calendar | 13.5 | 0.97 | 1.07 | 0.65 to 0.68 |
| 48 more entries, a rolling maintenance | 28 | 1.1 | 1.06 | 0.54 to 0.57 |
| 45,000 servers fall silent | 80 | 0.54 | | 0.16 to 0.18 |
| they return | 25 | 0.40 | | 0.15 |
| a server comes back with fewer cores | 8.6 | 0.87 | | 0.44 to 0.47 |
| 48,000 borrowers end | 3.6 | 0.19 | | 0.07 |
| all 18,000 owners end, and 20 teams have quota | 6.5 | 0.96 | | 0.63 to 0.76 |
| 63,000 jobs are cancelled | 0.37 | 0.04 | | 0.08 to 0.11 |
| the whole briefing, in the planner | 12.4 to 14.4 | 7.1 | | 5.2 to 5.6 |
| its views, in the replica or the briefer | 2.1 to 2.9 | 2.0 | 2.3 | 2.7 (**no better**) |
| the planner's growth in those scenes, MiB | over 3,000 | 40 | | 75 |

The last column also has the work on borrowers and on the briefing at a start, which others did meanwhile.

Then 140,000 more jobs of one awkward sort were queued, and the same scenes played, with a rack cut off too. This is the longest round of each:

| the jobs | before the front was pruned | after |
| --- | --- | --- |
| each has its own time limit | 3.5 | 0.74 |
| CPU jobs, likewise | did not finish in 200 s | 0.62 |
| 20,000 sizes, all over 4,000 servers | 15.8 | 1.9 |
| of 5,000 users | did not finish | 3.8; and 0.4 to 0.7 at rest |
| with 1,000 priorities | 2.1 | not run |
| with 4,000 lists of 500 exclusions | 1.6 | not run |
| that avoid a server, have a range, sort their ranks, are in a reservation or in sets | 0.7 to 1.2 | not run |

## Are the decisions the same?

Every decision of 670 tests of the queue was hashed, 46,000 in all, before and after the masks, kinds and kept order. One hash differed, and is the same when that test runs alone.
Goodput on four simulated sites with teams (`teams-0` to `teams-3`, one seed, stride 32) is the same to the last digit.

The same comparison **found a bug in the pruning.** Jobs that are overdue under fair share come first whatever their priority, so one hid its user's job of a higher priority.
After that was mended, 60 streams with fresh seeds gave the same decisions with the pruning and without it.

Decisions do differ where a budget is reached. While jobs move, one that is 30 deep in its old line is seen a few rounds late.
**At first that let a lower priority take its room, or a later job become first.** Now both wait until all have moved, or for a minute if changes never cease. Jobs of its own priority go on starting.

## Options that were not built

- **Lines that do not depend on marks,** with one strand for each kind. With 200 users and 216 kinds there is a strand for every other job, so each front would cost the whole queue.
- **Masks for the replica's `Fleet` too.** It has few sets, and no NumPy.
- **A window that rotates through an overlong front.** Rounds would be short, but a new job would wait a whole rotation, which is longer than the long round.
- **Requests encoded by the column.** Decoding and interning are a quarter of a briefing. It now runs beside the loading, which takes about as long.

## What stands in the way

- **The front has every user's foremost jobs.** While a change of the calendar moves the jobs of 5,000 users, all their fronts are made again in each round: up to 3.8 s.
- **A briefing is flat,** at 40 µs a job: decoding 12%, interning 14%, the queue 12%, borrowers 17%, owners 22%, and making the planner 10%. That last is one round of 0.5 to 0.8 s.
- **A start weighs every job in the window,** 15 µs each. With 1,400 of them, 23 jobs started a second, unless they could start in bulk. That was after the first change.
- **A change of pools, pods, the least run or the most flows** still takes a briefing, and nothing starts meanwhile.

# What each server costs a replica: orders and reports

## The problem

At 100,000 servers a set of 128 parts on 16,000 took 103 s to evict its borrowers and run, and a job of 16,384 took 8 to 23 s to restart.
In the set's profile, making and sending orders was 30% of the thread. Each borrower's end was a command of its own.

**The limit** of a wide restart is 1.5 to 1.7 s: the backoff of 1 s, and seven messages for each server. That count leaves out the fence's probe of 0.5 s, which overlaps nothing.

## How it was measured

`tests/scheduler/agents/relayed_site.py` has the pure state, one replica's sessions, real relays and the agents' own state machines in one process, and counts only the replica's processor time.
A real replica applies every server's reports, but hears and tells a third of the servers. At full size each step cost it about twice what it costs there.

Three alternate runs with 4,096 servers, on a crowded machine, in µs for each server:

| | before: applying | telling, and proposing | hearing | after: applying | telling, and proposing | hearing |
| --- | --- | --- | --- | --- | --- | --- |
| a job starts | 25, 27, 39 | 111, 131, 143 | 45, 60, 64 | 30, 29, 32 | 97, 103, 109 | 53, 52, 57 |
| it is told to stop | | 33, 36, 37 | | | 29, 29, 26 | |
| it ends | 43, 42, 58 | 17, 23, 27 | 29, 39, 42 | 43, 55, 44 | 17, 23, 17 | 21, 26, 18 |
| a set of 128 starts | 85, 79, 111 | 542, 562, 827 | 49, 50, 65 | 64, 64, 49 | 132, 144, 115 | 58, 61, 49 |
| it is told to stop | | 163, 198, 262 | | | 33, 42, 30 | |

So a set now costs about what a job does, and a plain job only a fifth less than it did.

## What each change gained

Single runs with 2,048 servers, unless a row says otherwise. The machine's load moved them by a third.

| change | measured | before | after |
| --- | --- | --- | --- |
| `Progressed`: one command for the steps of any jobs | commands, as 4,096 borrowers end and their owner starts | 2,344 | 79 |
| | the same, applying; telling; hearing, µs a server | 584; 207; 166 | 333; 118; 99 |
| | orders for each server, if the owner is a set | 4 | 6.7 (**worse**, since parts were placed in more entries) |
| no list of parts on standby, and one list for each relay | the same orders | 6.7 | 3 |
| | the same, telling, µs; bytes to relays | 971; 37,365 | 163; 3,464 |
| a launch omits its defaults | bytes of one order | 989 | 730 |
| parts that have begun hear of moves in a paced pass | orders, as 10 of 64 parts end one by one | 4,760 | under 1,024 |
| caches are bounded by items | compressions for 80 wide jobs | 12,560 | 160 |
| a slice of orders is bounded by its launches | launches in a turn, with 8 on each server | up to 8,192 | 512 |
| in a rush, no order only to forget a task, none for a task's own start, and fewer looks at an unchanged status | times that a server's orders are made in a restart | 6 | 4 |
| an agent moves between relays with no silence | a restart of 4,096 servers amid such moves, s | 14.5 | 5.0 |
| the search for a reservation's servers sits out a rush | the leader's seconds on it, in a restart at full size | 1.8 | not among the next profile's large parts |

## Decisions

**One command for many jobs weakens a void's blame.** A command that raises is barred by its job. One for several names none, and falling back to each server's own report would cost an election for each server of a wide job.
So after such a void the steps go job by job, and a second void bars only the culprit.

**A part's move still remakes the orders of the parts that have begun,** but at about a tenth of the thread at most, and once for any number of moves. A list that relays hand to their agents would cost the replica nothing.
It was not built: it needs a second kind of order, which is not the whole desired state, and it would change no scene's figure. The relays and agents would have the same work either way.

**Relays do not make launches.** Each launch has a ticket that is sealed for its server, so a replica must visit every server for a stop or a placement in any case. By the profile, that ticket and the visit are a third of an order.
The other two thirds are about 0.3 s of a restart. Relays would have to read orders, and to know which state each agent was last told.

## Wrong guesses

- That tickets made a launch dear. Sealing is a fifth of an order, and the rest is flat.
- That orders were most of a restart. In the first timeline at full size, the leader spent more on replacing the fenced server in a reservation than on orders. A follower spent a second on its first digest, and every phase waits for the slowest replica.
- That a small site's slow restart was load. Its threads were idle, and waited for agents that were changing relays.
- That 2 s would do for the log to follow an agent's move. In a rush it did not.

## At full size

Single runs of `bench/run peak` with a profiler, on a machine that others kept busy. The leader waited for a core up to 38% of the time, and each restart came within a minute of a cold start.

| source | `wide_restart_s` | `wide_set_s` | what else held it up |
| --- | --- | --- | --- |
| cfee612b | 22.7 | | the planner's rounds, of up to 8 s |
| with bulk reports and shared lists | 10.2, 10.5 | 21.1, 25.6 | the search for a reservation's servers, the first digest, and usage for the hour |
| with work put off in a rush | 10.7 | no figure: the site had collapsed | 4 s of the first digest on each replica, 2 s of a snapshot, and three refused placements |

**The restart's target of 3.5 s is not met, and no run has shown it on a site at rest.** The one try at that had a core for a fifth of the time. The last two fixes for moves came after these runs.

## What stands in the way

A follower's thread in the restart of 10.5 s, by samples with their times, until the last task's start was in the log:

| | s |
| --- | --- |
| making and sending orders | 1.4 |
| applying: the exits 0.55, the attempt's end 0.25, the placement 0.15, readiness 0.2, starts 0.25 | 1.4 |
| hearing statuses | 1.1 |
| the planner's views, proposing reports, and the calendar's look at the new attempt | 1.0 |

- **The phases do not overlap, and each waits for the slowest replica.** The changes since then should take about 1 s off that sum. With the fence's 0.5 s and the planner's round, that leaves about 4 s on this machine, by estimate.
- **Two entries grow with the job:** its last exit and its placement. At 0.15 to 0.3 s each, they alone can break the bystanders' 250 ms.
- **The profiles are flat.** The next gains are relays that make launches (0.3 s), and rows that are kept as columns.
- **Upkeep after a cold start does not yield.** The first digest and snapshot bound the next replay, and so run on through a rush.

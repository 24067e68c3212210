# Bookkeeping that grew with the site

At 100,000 servers, seven commands took 60 s to cancel 70,000 waiting jobs. Digests were 14 to 17% of a replica's profile in every scene in bulk, and each replica stood still on the hour.

Unless a figure says otherwise, it is processor time of one process, on the saved state of `bench/run peak`: 100,000 servers, 66,000 running jobs and 103,000 records of waiting ones.
The machine was very busy, so equal runs differ by a third. Ranges are of three runs, and single figures of one.

## Cancelling

The 70,000 jobs are 35,000 plain ones and 35 arrays. A message for each would take 0.7 s. But every replica must also end 36,700 records in its one thread, at 35 µs each.
So **the limit of this state machine is 1.3 s,** and the commands need some more to start.

My first plan was a command that carries the filter, with a cursor in the state. I did not build it. The profile showed that the core was a small part of the minute.
Most of it was the API's work, which counts against the caller's quarter of the thread, and so takes four times as long as it computes.
A sweep in the state would also have had to say what a job that starts meanwhile is, and to answer for each job afterwards.
The client's list is already a cursor that outlives any leader, so I made that cheap.

| change | before | after |
| --- | --- | --- |
| The seven lists: four fields for a job, only the tenant's users' jobs, and no array's elements | 5.8 to 7.8 s | 0.21 to 0.36 s |
| A list of one tenant that finds nothing, as a script asks at the end | 0.55 to 0.63 s | 0.03 to 0.04 s |
| One command and one audit line for 100 plain jobs, and a name for an answer | 35,000 commands, 35 readings of usage | about 400 commands, no reading |
| The lists' index without the queue's order: built anew; after the cancellation | 1.4 to 1.6 s; 0.79 s | 0.7 to 0.8 s; 0.37 s |
| The history's writer waits for up to 10 s | 115 µs for each job, beside the cancellation | afterwards |

`Cancel` could already name further jobs, for a set's parts, so there is no new command. Only *plain* jobs share one, since nothing can refuse them.
The groups depend on the request alone, and not on its jobs' states. So a late try finds each group's answer, and spares what the first try spared.
A request enters the log in waves of 500 records, two at a time for each replica. Without waves, 500 jobs that included arrays took 91 ms in one entry.

An audit line for each job would have been simpler for its readers. But the state keeps only 110,000 lines while the history catches up, and 200,000 quick cancellations would have lost some.

| the real scene, one run each | `mass_cancel_s` | the leader computed; had no core | what was largest |
| --- | --- | --- | --- |
| before, on 16 cores | 74.7 | 60%; 23% | the history's writer 18%, readings 13% |
| with the first and third rows, on 16 cores, just after a cold start | 32.9 | 62%; 28% | the first digest 21%, the history's writer 20%, the index 11% |
| with all but the index's row, on 32 cores, with no borrowers running | 15.4 | 83%; 13% | the index 30%, applying 18%, a snapshot 11% |
| the same queue on 4,000 servers, on shared cores: without the index's row; with it | 15.6; 11.8 | 46 to 52%; 42 to 47% | applying, with the leader's log of each job, 31 to 37% |

**The target of 3 s is not met.** In the last run the leader computed for about 5.5 s. Applying and logging were 2 s of that, and the index 1 s, since the replica had just started.
Getting near 3 s needs a cheaper end of a job. No part of `lifecycle.finish` is large: it unpacks and packs the spec, and copies the record six times.

## Digests

| | before | after |
| --- | --- | --- |
| one row of a job of 16,384 servers: the longest step | 34 to 67 ms | 3 to 6 ms |
| 31,400 running jobs have changed | 1.13 to 1.35 s | 0.61 to 0.93 s |
| nothing has changed | 21 to 35 ms, in 544 steps | 21 to 37 ms, in 72 |
| the first, of every record | 3.8 s | 3.6 s |

Keeping each record's hash, and hashing wide jobs by pages, gave 0.70 to 1.04 s for the 31,400. The rest came from encoding a record once for both its hash and its checksum.
Two guesses were wrong. I took the walk over unchanged records for a large cost, and moving it into C saved only steps. Leaving defaults out of the canonical form gained nothing that I could measure.
Following `Changes` in place of the walk would save at most 20 ms in 5 s, and would miss a record that was replaced behind the state's back.

What is left is 20 to 30 µs for each changed running job, spread evenly over encoding, reading back, encoding again and hashing. Only a native walk of the record would cut that much.
Digests do not make way for a rush, since they are promised every 5 s.

## Usage

A reading took 0.3 s. Running sums in the state would have made it free, but every change of a job or a server would have paid for them, and a mass eviction has no time to spare.
A reading in slices *after* the hour would have had to keep the old record of each job that changed meanwhile, also across a snapshot.

So the slices come *before* the hour, in a cache that is no part of the state. A job's cost is a line over the uptime, in whole microseconds, and such sums do not depend on their order.
A replica with no cache gets the same reading, only less quickly. The entry on the hour now takes 16 ms at most. The longest before it takes 37 ms, for the widest job, and all take 0.8 s.

`hocket usage` uses the same lines. Its first call after a start computes for 0.42 to 0.65 s, where it took 0.70 to 1.16, and a later one for 13 ms.
`hocket doctor` still reads a view of every server, which takes 1.0 to 1.2 s, and so over 4 s within a caller's share.

## The work of each command

`tests/scheduler/growth` counts the lines of Python in one entry, for every kind of command, on a busy site of 10 racks and of 100. It cannot see a copy that is made in C.
Its first run found 14 of 90 cases that grew. These still do, and are marked as known:

| case | at full size |
| --- | --- |
| the first entry after a restore | 4.5 s |
| trusting the machines after one | not measured |
| a `singleton`, or a new name | 1.2 µs for each job of its user; it was 3.2 |
| adding a server | about 30 ms |
| a change of a pool, or of the leader's keys | under 10 ms |

An index of jobs by name would mend the third, at a cost in memory and loading time to every site.

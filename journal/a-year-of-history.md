# A year of history

Finished jobs were kept in the state for 7 days or 150 MB. A user with 100 variables could queue 7,035
scripts, and the history held as many. The aim was 150,000 scripts, and a user's year from 20 million jobs in 1 s,
with no loss when a disk is lost or old. All times below are from a 32-core machine at a load of 55 to 90.

## Which records count

A replica's disk may be empty, old, from before a restore, or written by a replica that had diverged. Three designs were
weighed, and only the last was built.

| design | why not |
| --- | --- |
| A position in the log for each disk | A restore uses the same positions again for other jobs. |
| That, with the time of the last restore, as Raft has terms | It misses a false `vouch`, and a diverged replica. |
| **A hash chain, whose last link is in the state** | |

The chain hashes a job's canonical form, as the digest does, since its bytes differ between replicas. A replica fetches
*backwards* from the state's link, so it need trust no peer, and stops where its own copy joins. Nothing is deleted after a restore:
questions are bounded by the state's serial, and stale records are overwritten in time. A backup and a restore use the same pages.

Only whole copies vote, unless all lack the same record. Then they store what memory has no room for, until a backup or `hocket give-up-history` closes the gap.

## Keys

A user's horizon used to be a week old. It is now ten minutes old, so a slow clock would have had its keys refused. A submission
therefore goes to the log first, and only if it is refused does its replica look in the history and send it again with what it found.
Dependencies work in the same way. An ordinary submission reads no disk.

## Usage

The first plan was a sum over jobs, which took 0.25 s for 2 million in a prototype. That is 2.5 s for an operator, and a job
that spans a date would be charged to one side. So the history has an hourly reading of all totals, and a period is the difference
of two. The price is that usage is taken as even within an hour.

## What went wrong on the way

- A replica's certificate is not taken at the API's port, so a backup signs itself a token.
- At first a majority moved records on at once. The third replica then lacked them, and fetched what it had just had in memory.
  Each move also woke the next, for a few jobs. Now they wait 1.8 s for all sound replicas, and write about once a second.
- An array's elements shared up to 4,000 bytes of its spec. A test showed a snapshot 1.4 times as large as what was charged,
  since it repeats the spec for each element. An element now pays for its record, and for what its packed spec has beyond 1,000 bytes.
- Of 400 simulated seeds, 3 failed. In two, a checker looked in the state for a job that had left. In the third, a reading was taken at the end of an
  entry, and the checker applies an entry's commands one by one. It is now taken at the start.
- Turning the collector off did nothing for a backup's replay (3.8 s of processor against 3.2).

## What an independent check found

Real labs of one and three replicas met lost, old, full and read-only disks, a killed leader, and restores over another future and onto new folders, under load.
None lost a job or a key. Damage *within* a file, and wrong clocks, did harm:

| fault | what it did | now |
| --- | --- | --- |
| a flipped bit in an index | A key was not found, and so could make a second job. The read-back never looked at indexes. | Twin indexes must agree, and the read-back looks each row up. |
| one bad page | The whole file was set aside. One replica lost everything, and so did three that each had a bad page somewhere. | Its records are copied out one by one. The chain says which count. |
| a record that no replica has | Nothing more was stored, and at 700 MB nobody could submit. | Storing goes on, and later jobs are found. |
| a flood while the history cannot be written | It kept every user out. | Its user's finished jobs count against that user. |
| a key from a clock ten years ahead | After a year, or a gap that was given up, its user could not submit until that date. | The state keeps four periods of dates, and not only the latest. |
| another site's backup, and then giving up | Its records were adopted. | They must agree with the state's daily links. Those of the day on which two histories parted cannot be told. |

After the mending, 793 random flipped bits in a file of 60 jobs gave no wrong answer.
At first a history with a gap stored jobs at their usual age. But a disk that merely failed to mount would then come back without them, so they now stay while they fit.

Listing 20,000 of 2 million jobs, without a server, took 0.70 to 0.85 s of processor, and 0.52 to 0.79 with one query for a page's records (three alternate runs, at a load of 90).
Cold, it went from 3.2 to 4.0 s of wall time to 2.2 to 4.0. Eight threads halved the cold reads alone (1.6 s to 0.85), which would still miss, so they were left out.
Through a real replica the list still took 1.9 to 2.2 s, and 3.6 cold, at a load of 70. The twin indexes take 60 bytes a job.
A backup of 140,000 jobs took 4.1 to 4.8 s of processor after its copy, 2.8 of it in rebuilding the state. The collector again made no difference.

## Each lever

| lever | before | after |
| --- | --- | --- |
| a script named by its digest, for one of 2.6 KB | about 5,400 bytes a job | 2,772 |
| a small spec charged as it is kept, packed | 2,772 | 1,569 |
| the queue's room, with the 130 MB that finished jobs gave up and more | 300 MB | 600 MB |
| a search of 20,000 jobs, with their text in the user's index | 3.0 s cold, 0.16 warm | 0.18, 0.08 |
| the same of 2.7 million | no answer in 60 s | 10.7 cold, 1.3 warm |
| a list of 20,000, with summaries made off the replica's thread | 1.3 to 2.4 s | 1.2 to 1.5 |
| a backup of 140,000 plain jobs, written by HTTP and not by `etcdctl txn` | 9.0 s of processor | 6.3 |

Storing a job costs 47 to 54 µs in another thread, fetching it 32 to 41 µs for both sides, and dropping it 4 to 5 µs. It takes 900 bytes.
Applying a plain submission went from 32 to 37 µs, and a cancellation from 20 to 23, in three alternate runs.

## What is left

- **A list with servers' names, or of arrays,** still reads each job's record, at random. See the last section but one.
- **A backup** of 150,000 scripts takes 11.6 s, where a plain copy of the store took 1. Nearly all of it builds the state, with a flat profile,
  and that is the price of a backup with no log.
- Each backup holds the whole history, and a restore sends it at 5 MB a second, which is the proxy's limit.
- Submissions of over 4 KB go two at a time through each replica, so the 150,000 took 15 minutes on the busy machine.

## A damaged script

At first a script that failed its checksum made its job's record count as damaged. That reused the fetching of records, but if every copy
was bad, all the script's jobs were lost, and with them every answer about older jobs until an operator gave them up. Merely answering without
the text would have ended the repair from other replicas. So a script is now lacking by itself: its row is emptied, a partial index lists such
rows, and a replica asks the others for one each round. A lookup and a backup ask at once. The stand-in that is shown fails if it is
submitted again, where the script's name, which begins with `#`, would have succeeded as an empty script.

## A quota

A fixed quota would be too large for a small disk, or stop an honest user on a large one. Dropping a flooder's oldest jobs would break the chain.
So nobody may hold more than nine times what is left free. Each replica counts its own disk, scripts included, and most
must agree. Under 1 GB nobody is refused, or a disk that something else fills would keep everyone out. Jobs that were already
accepted still finish and are stored. At first it was no more than is free, so a site of one user could use only half of its disk.
An independent check found that the room which expiry frees inside the file was not counted as free.
It also found that under 500 MB a round failed before it came to expiry. Expiring first would not have been enough, since the file never
shrinks. So the room inside it counts towards the 500 MB too, and a full history goes on by itself as old jobs expire.

## Listing a year, again

The target of 1 s was still missed: 21,735 jobs among 400,000 took 1.0 to 1.4 s at a load of 50. The profile is flat. For each job, reading,
inflating and decoding take 31 µs, its summary 10, and JSON both ways 5. Summaries in the index by user would spare most of that, and the cold
reads, but an index has no checksum, and each new field would need it rebuilt. That was not built then.

`hocket jobs` then spent another 0.47 to 0.54 s of processor on its table of 20,000. Remembering repeated cells made that 0.12 to 0.26
(three runs of each, not alternated).

## Summaries by user

Of 0.74 s of processor for 20,034 jobs, finding them took 0.02 and JSON 0.05. All the rest went into turning records into summaries. So a table now keeps
each job's summary in the order of the users. Its checksum covers the record's serial and the names of the fields, which answers both objections above:
a summary that fails it is passed over for the record, and the read-back writes it again. A column in the index by user was not built, since every search would have read it too.

These are three alternate runs of the benchmark's `whole_year`, for 20,034 of a million jobs, through a real replica, at a load of 64 to 73. A warm figure is the worst of three.

| | warm, s | cold, s |
| --- | --- | --- |
| before | 1.20, 1.18, 1.24 | 2.41, 1.69, 2.21 |
| only the read-back mended, as below | 1.70, 1.15, 1.19 | 2.90, 2.36, 3.19 |
| with summaries | 0.62, 0.67, 0.66 | 0.72, 0.84, 0.96 |

A first run with summaries, at a load of 140, took 1.02 s and 1.68 cold. The first of the old code took 2.87 and 4.03. **Twenty million have not been run again.**
A job now takes 1,205 bytes in place of 1,023, and storing it costs 90 to 94 µs in place of 74 to 83, in another thread.
Each page of a list by dates also read every row of `blocks`. It now stops at the first and the last that match, which was not timed by itself.

An independent check found no wrong answer. For about 50,000 jobs that finished in the tests of the core and of upgrades, the kept summary equalled the one that the old
code made from the record, arrays aside. It also flipped 592 single bits in the headers and keys of the table's pages. In 410 cases every list was right and no error came. In the other 182
SQLite reported the file as corrupt. So a bad summary costs nothing, but a bad page of them has the whole file copied anew, as a bad page of an index does.

## A read-back that skipped most jobs

The plan of the read-back's query showed a sort. Its `ORDER BY serial` meant the column of `jobs`, which is null for a reading. So each step, once a second, scanned
the rest of the file and took the readings first. With 300 hourly readings, after 12 days, it jumped over all the jobs between them, and their damage would have been found only by a question.
No test had so many. Among a million records the first step took 0.42 to 1.15 s of processor and ended at record 34,087. It now takes 0.01 to 0.03 s, and ends at 300.

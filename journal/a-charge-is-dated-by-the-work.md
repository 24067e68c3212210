# A charge is dated by the work

## The problem

Usage in a period was the difference of two hourly readings. So a charge belonged to the hour in which the log learned of it. After a restore that moved a month's end into the next month. And once a job had finished, nothing could put its charge right.

## The options

These were weighed by reading. Only the last was built.

| option | why not |
| --- | --- |
| Put off the reading until the servers have reported, as 0.5 did for 60 s. | A fenced server may return after days. And one reading spreads a whole gap evenly. |
| Write past readings anew. | The history is a chain of hashes, and its records never change. |
| Sum the jobs' own records. | A year has millions, and a running job has none. |
| Keep each user's usage by the hour in the state. | A year of it would be in every snapshot. |
| **Let a reading carry corrections of earlier hours.** | Chosen. |

## The design

**Dates.** Readings date what grows with the uptime. Every other change of a total or of an estimate passes through `attempts/billing.py`, which notes a *correction*: an amount, and the dates between which it was used. A correction changes no total, so a missing one can misdate a charge but never lose or double it. Each is cut into at most three pieces, so a run of a month costs no more than one of an hour. Pieces of one user and the same hours are merged.

The state lists, for each reading with corrections, the earliest date that they reach. A query reads only those that matter to its dates. Old readings have none, and open as they are.

A reading is also taken just before the date jumps over an hour's end. Otherwise what ran between the last reading and the backup would be spread over all the days up to the restore.

**Earlier attempts.** A ticket has only the sum of its job's earlier charges. It now also has the last six bookings with their dates, about 14 bytes each. My first version kept only attempts there, and so dated a late record by the wrong hour. Anything older than those six is put just before them.

**Keys.** What may still be booked is listed in the same state as the totals, by job, attempt and server. A restore takes back both together.

| what comes late | its key is kept | who pays |
| --- | --- | --- |
| the record of a task that a fence ended | in its job | the job |
| the same, once the job has finished | in the server's record | its user, as late hours |
| a forgotten attempt's ticket, once its job was released or finished | in the ledger, until no server is fenced | its user, as late hours |

A ticket's sum may already include a late record. So a job whose charge is raised to a ticket's sum drops its keys. That can leave a record unpaid, and never pays one twice.

## What it costs

- The figure for a past period can change until all its servers have reported.
- A user's booked hours are the sum of their jobs' charges and their late hours.
- A task that began under a wrong clock has its corrections dated by that clock.
- Losses to the network are still dated by the end of the attempt.
- An array's elements that had no records when they were released or cancelled are not charged late.

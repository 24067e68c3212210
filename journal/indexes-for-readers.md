# Indexes for readers

## The problem

At 100,000 servers one `sinfo` failed, and an operator's `squeue` took 127 s. At 12,000, 200 users who polled `sinfo` had half of their calls refused.
Each read looked at every server, link or job, on the thread that keeps the log. Arrays filled the queue at 480,000 elements, since each was charged as a record.

## What was built

An entry marks the parts of an index that it has changed, and a read renews them first. So reads stay linearizable, and a write pays for a few dictionary entries.
The indexes are outside the state: nothing is stored, and a mistake in one cannot make replicas differ.

The table has each change by itself. It gives the thread's processor time for one request, with the handler and the encoding, on a state of 100,000 servers in 200 pods
and 147,000 running jobs, built in one process. Each has three calls in a row, on a busy machine. "Before" is edabc1e3.

| request | index | before, ms | first call, ms | then, ms | answer, KB |
| --- | --- | --- | --- | --- | --- |
| `sinfo` | servers in groups, by pages of 128 names | 1,070 to 1,200 | 500 | 0.2 | 31,700 to 233 |
| `sinfo -N -o %all` | the same, with finer groups | the same | 1,420 | 0.5 | 31,700 to 694 |
| the cluster | racks | 5 to 6 | 23 | 1 | 596 |
| the overview | racks, and a shared survey of links | 1,620, and 55 to 70 within a second of that | 1,670 | 0.6 | 17,500 to 43 |
| `squeue` of a user with about 220 jobs | jobs by number, and their rows | 9 to 10 | 58 | 0.8 | 182 to 111 |
| an operator's page of 100 old jobs | jobs by number | 150 to 170 | 700 | 3 | 80 |
| an operator's list of queued jobs, with none | the same | 105 to 135 | the same | 0.1 | |
| a user's jobs by name | the same | 42 | the same | 1 | |
| a user's usage | usage as lines in the uptime | 80 to 105 | 2,270 | 0.2 | |
| an operator's usage | the same | 890 to 960 | the same | 53 | 175 |
| the metrics | the same, and the queue by tenant | 990 to 1,090 | the same | 11 | 59 |

An operator's whole `squeue` then costs the thread 30 pages of 12 ms, or 3.5 s if no row is made yet, and the command 1.3 to 1.6 s. `sinfo` costs the command 70 ms, since it merges ranges and writes out no names.
The limit is the encoding: 0.2 s for those rows, and under 0.1 ms for `sinfo`.

## Options

- **Groups for one format.** The prototype served only a plain `sinfo`. One grouping that is fine enough for every format would give a group for each amount of memory
  that servers report, and for each number of busy cores. So the query names what its groups must share, and each such query has its own index.
- **An overview that is a few seconds old.** The prototype shared the whole answer. With racks in an index, all that comes from the log is exact, for 0.6 ms. Only the links' loads are shared, and they are estimates anyway.
- **Indexes in the state.** Every submission would pay for them on every replica, with or without readers.
- **A process for reads.** It would need a second copy of the state. With 2,000 users and 100 dashboards at 12,000 servers the busiest thread used 0.38 of a core, with a flat profile, so it was not built.
- **A pause of 10 ms between reads of the log's head,** while readers keep coming (5be26b53, undone). In two alternate runs each at 12,000 servers, on a machine with a load of 70,
  the store went from 0.53 and 0.59 of a core to 0.36 and 0.37. But `squeue`'s median went from 32 and 33 ms to 42 and 56, and acknowledgements' p99 did not improve: 185 and 323 ms, against 330 and 329.
  Try it again on quiet cores if the store becomes the limit.

## Arrays

An array already kept its waiting elements as ranges. It is now charged for the records of 100 elements at most. Every other way to a record has to find room: running more than 100,
and holding, updating or naming one element. Elements also wait while the history is too far behind, or finished ones would pile up without bound.

A restore used to give every element a record, in one entry. For 5,000,000 that would take minutes, and more memory than a replica has. It now holds the unmade elements together.
A test applies random streams to a second state, in which each gets a record at once, and compares every element's fate after each entry.

## Wrong guesses

- The first version built its indexes in the background from the start. That took 4 s of the thread just when the agents were coming back. They are now built only while the thread is under half busy, or for a reader.
- A named tuple and three dictionaries for each queued job cost 500 bytes, a sixth of the job. The index now points at the records, and is made only for a reader.
- Releasing one unmade element after a restore stored it without taking it out of its array's ranges. The random streams found that.
- Cancelled and forgotten elements were ended only when the last server reported, and not when the doubt ended by trusting the machines. One fresh seed in 55 found that.
- At 100,000 servers the first version's `squeue` still took an operator over 15 s. Making the rows takes 3.5 s, and a caller gets a quarter of the thread, which would explain it.
  Shared rows are now charged to nobody, and leave out their usual values.
- In that run 31 dashboards were refused, and surveys of the links were 8% of the thread. The overview now waits a second for a survey, and then comes without it.

## What stands in the way

All were measured on the same state.

| what | costs the thread | why it stays |
| --- | --- | --- |
| the hourly reading of usage | 0.9 to 1.0 s, in one entry | It is part of the state, so its sums would have to be kept on every write. |
| a survey of the links | 1.7 s in slices, every 33 s while anyone looks | Flows change with no entry to mark them. |
| `hocket links`, with no link named | 50 ms, and 19 MB | It prints them all. |
| the status of a job of 16,384 servers | 50 ms, and 1.3 MB | It lists each task. |
| a reservation by count | not measured; judging every job took 2.9 s for another command | It chooses by when each job ends. |

With full domain names, `sinfo` writes out and sorts every name, which costs the command about 0.5 s. A waiting job's row is made anew for each read, since what it waits for depends on other jobs.

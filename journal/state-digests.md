# Replicas compare a digest of their state

Every replica applies the log by itself, and nothing checked that they got the same state. A leader that
differed would also have written its state into the snapshot that all others load.

## What to hash

| option | result |
| --- | --- |
| The snapshot's bytes | Not built. msgspec leaves a default out by identity, `0` passes for `0.0`, and sets have another order in each process. Equal states would differ. |
| A running hash in `put_job` | Not built. Each report of a job of 16,384 servers would hash all its rows, and a record that was changed in place would never show. |
| Every record, each time, read back as a canonical type | 2.3 to 2.8 s of a core, which is too much for every 5 s. |
| Only the records that were replaced since the last time | 0.19 to 0.25 s with nothing changed, and 0.61 to 0.84 s with 20,000 changed jobs. |
| The same, comparing 5,000 records in one comprehension | 0.11 to 0.16 s, and 0.60 to 0.78 s. **Chosen,** with every record hashed anew in 8 minutes. |

The figures are of `bench/run digest`: 140,000 jobs and 100,000 servers, three runs each, on a busy machine. The last step gained less than it seems.
About 45 ms of the difference came from the benchmark, whose keys were at first all undated, and are now one in ten. Undated keys are sorted
in one piece, so 140,000 of them pause a replica for up to 65 ms. Otherwise the longest pause was 32 ms. The cost to the peak rate of
submissions was not measured; it is about 25 µs for each job that has changed.

After [later changes](slow-acknowledgements.md), a comparison took 0.11 to 0.17 s and about 15 µs for each changed job. All records were hashed
anew every 6 minutes, in about 2 s, and the longest step took 24 ms.

## Who is right

A majority, and not the leader, whose state has no better claim. Three cases needed more.

- **Two replicas, which differ.** The log is the arbiter, so both reload.
- **They still differ,** as when a rule is not deterministic. My first design kept them all out, which would have made any such bug a lasting outage. So the lowest goes on. It writes a
  snapshot at once, since a replay of the same entries would bring the same difference back.
- **One replica alone.** With no snapshots its log would fill up, and an unchecked one could poison the rest. So it replays the store into a second state first.

Replicas pick their entries by the log's time. A command to compare would not do, because nothing is appended while a snapshot is overdue, or while all are out.

## What it does not do

A replica gives wrong answers until it is caught: up to 5 s and a digest's time, or 8 minutes for a record of the largest site that was changed in place. A diverged leader's decisions
are in the log by then, but every replica validates them by its own state. One of them, a start of an array's own record, halted every replica, and is now dropped. Indexes are not hashed, but [checked against the records](bugs/wrong-index-goes-unnoticed.md).

# Checking release 0.4

## The first pass

The outside check ran on 0.3's source, for four minutes each. None lost a job, started an attempt twice or shared a slot.

| seed | site | faults | violations by known bugs | others |
| --- | --- | --- | --- | --- |
| 90101 | 3 replicas | 194 | 42 | 0 |
| 90102 | 5 replicas | 210 | 22 | 1 |
| 90103 | 3 replicas, losing unsynced writes | 219 | 26 | 2 |

The three others were seen once and not traced: a rank had only 0.9 s to save, which may be a loss; an agent's telemetry logged a traceback for a missing
`cgroup.procs`; and `api/history_pages.py` logged one for an aborted connection.

An independent test of the core found two new bugs, which are open. After a restore, a confirmed limit that equals the backup's never reaches the shim.
And a job that ran through a restore gets an extension confirmed during its grace, and is killed. The clients were not tested.

Its leads, by reading only:

- `lifecycle._run_again` says that a restored batch job will be queued, but it is held.
- `calendar.own_of` goes by name, so a new reservation captures jobs that waited for a removed one.
- `dependencies.namesakes` overlooks elements whose name is not their array's.
- An update of an array changes the shown spec of its dropped elements.
- `admission.duplicate` leaves out `may_repeat`, so a retry does not say that the job is held.

## What 0.3 stored

`tests/scheduler/generated` sends every command, with the real planners. 0.3 wrote 20 logs of 1,000 entries with it, with their snapshots and history records.
They are of seeds with the default policy, timed or not, or Cassini's, on which no planner hung or raised. Format 6 needs no migration while new fields
have defaults. No history database and no agent's folder of that release is stored yet.

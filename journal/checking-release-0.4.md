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

An independent test of the core found two new bugs, since mended. After a restore, a confirmed limit that equalled the backup's never reached the shim.
And a job that ran through a restore got an extension confirmed during its grace, and was killed.

Its leads, by reading only:

- `lifecycle._run_again` says that a restored batch job will be queued, but it is held.
- `calendar.own_of` goes by name, so a new reservation captures jobs that waited for a removed one.
- `dependencies.namesakes` overlooks elements whose name is not their array's.
- An update of an array changes the shown spec of its dropped elements.
- `admission.duplicate` leaves out `may_repeat`, so a retry does not say that the job is held.

The outside check ran again at b2c9a7d0, before most of the fixes. All its violations were of known bugs: by its own marks, but for one hole in a step's output.

| seed | site | violations |
| --- | --- | --- |
| 910901 | 3 replicas | 42 |
| 910902 | 5 replicas | 57 |
| 910903 | 3 replicas, losing unsynced writes | 53 |
| 910904 | a copy with 12 more checks, briefly | 18 |

| an independent test of | found | of those, caused by fixes | left open |
| --- | --- | --- | --- |
| the core, with the outside check | 10 | 0 | 0 |
| the clients | 10 | 0 | 1 |
| the operator's tools | 4 | 0 | 1 |
| the fixes to the core and the servers | 5 | 4 | 0 |
| the fixes to stops and Slurm's commands | 11 | 9 | 0 |
| the fixes to the library and the history | 11 | 9 | 1 |
| the changed tests, and the fixes to the planner and the clients | 2 | 2 | 1, as an upgrade step |
| all | 53 | 24 | 4 |

Fixes caused many bugs where they guess at a user's program: in traps, in a rank's own state, and in finding a launcher. The project's tests caught few of those.
One early fix made the shims' messenger import a module of ours, so that no shim reached its peers. The end-to-end tests caught that.
Many tests were written with their fix, and not first as expected failures. Some of those were never seen to fail.

Of the 176 scripts of known bugs, 174 passed at 360b17ca. A CPU job still dies where it used to take a training with it, and 0.2's `wait` still fails at a declined stop.
The latter would need code that is kept only for an old program.

Fencing without feeds ran once by itself, with seed 910950. Its three violations were replicas that restarted while the source held a conflict's markers.

`bench/run stops`, on its 58 cases and 400 random scripts, had no wrong result before or after most of the shim's changes, and 77 and 73 declines.
No GPU was to be had.

Two tests failed in CI at e83db4ee. A test raced with SQLite to delete a folder. And the test of the bound on a search for launchers had lost its scene, since a value that cannot be
run is no longer split. With a scene that is split, it showed that each pass had the whole bound anew. The passes now share it.
One failed at e5d6fe2a: it let a task print before the shim that it had paused had stopped, so the output that was to be withheld arrived. It now waits for that.
One failed at a904566a: its shim counted the memory of another test's job, since their agents shared a cgroup. It now has its own. The whole CI has not run since.
The whole fault run, the drills and `bench/run sites` have not run since the fixes, nor has the outside check.

Leads that nobody has followed:

- After a restore, agents left both relays over their epoch and position. Their return was not awaited.
- The SIGKILL of `srun -K` seems to be dropped while a stop is held, even if that is then declined.
- A trap that polls for a frozen background loop loses half its grace. Hocket's `sbatch` can shadow a user's own wrapper.
- `time -p mpirun train` is not taken for a launcher, though 0.3 took it for one.
- No whole backup can be taken while a gap in the history is neither mended nor given up.
- A dependency on a job that a restore forgot is refused, where the runbook says that it counts as failed.
- A sound submission was refused as malformed during a one-way cut. Seven stops were dated 2 to 11 s off.
- A replay of format 6 sets `Server.power_failed_in_s`, and a migrated snapshot does not.
- A caller that retries a fence less often than every 12 s never gets a slow power command's answer.
- A CPU gang is charged for servers whose task has ended.
- In an array, `%j` and `$SLURM_JOB_ID` differ. `sbatch -o /dev/stdout` doubles the log. `--gres=gpu:2` beside `--gpus-per-node=4` gives untrue variables.

## What the fixes cost

`bench/run scale --servers 12000 --parts acks --seed 4101` ran alternately on a fresh machine of 32 cores, with no violation. Only memory differs beyond the noise.
No other part was measured. Why one run timed fewer jobs is not known.

| | 123313d3 | e83db4ee |
| --- | --- | --- |
| `acks_per_s` | 2,668, 2,606, 2,593 | 2,755, 2,589, 2,676 |
| `ack_p99_ms` | 30.8, 51.1, 46.8 | 27.9, 28.8, 43.0 |
| `status_p99_ms` | 27.1, 46.2, 37.9 | 29.4, 24.5, 32.5 |
| `replica_mib` | 1,075, 1,085, 1,113 | 1,140, 1,126, 1,116 |
| `timed_jobs` | 209, 201, 233 | 207, 211, 150 |

These are the largest other costs. Only the first was measured.

- On a full pool a round of CPU jobs takes 13 ms with 1,000 different queued sizes, and 1.2 s with 50,000.
- A stop syncs the checkpoint's whole file system, for up to 30 s more.
- A change of a running job's limit waits up to 3 s.
- After a cut, a true hang is found up to 120 s later. Switching a server off waits 16 s after a replica falls silent.
- Lists of old jobs are slower until the summaries that 0.3 stored have been rewritten.

## What 0.3 stored

`tests/scheduler/generated` sends every command, with the real planners. 0.3 wrote 20 logs of 1,000 entries with it, with their snapshots and history records.
They are of seeds with the default policy, timed or not, or Cassini's, on which no planner hung or raised. Format 6 needs no migration while new fields
have defaults. 0.3 also wrote a history's file, with the records of one log, and an agent's folder.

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
One failed at a904566a: its shim counted the memory of another test's job, since their agents shared a cgroup. It now has its own. CI then passed at 473e51c3.

## The second pass

| an independent test of | found | of those, caused by fixes | left open, wholly or in part |
| --- | --- | --- | --- |
| the core, with the outside check | 13 | not judged | 0 |
| the clients, workflow tools and traps | 14 | 1 | 5 |
| the operator's tools and the servers | 10 | at least 1 | 0 |
| the fixes to the core and the servers | 5 | 5 | 1 |
| the fixes to stops | 14 | 13 | 4 |
| the fixes to the library and the commands | 10 | 10 | 1 |
| the last fixes, and the changed tests | 5 | 1 | 5 |
| all | 71 | at least 31 | 16 |

The known issues and the first pass's leads gave about 45 more fixes. Again most of the bugs that fixes caused were where they guess at a user's program.
These fixes were undone for that: passing a step that rewrites a file, a wide search of a script's output for a missing `srun`, a `kill` in traps that
pretended to find the trainer, lowering a running training's memory, and three changes to Slurm's commands that broke 0.3's programs.

One was kept, against the advice of two tests. A training that names no memory starts with a lower limit if a CPU job without restarts uses the margin.
So it can fail where the CPU job used to. It was promised only seven eighths, and can name more, while the CPU job had no cure.

| run | commit | seed | result |
| --- | --- | --- | --- |
| `bench/run faults`, whole | 473e51c3 | 920101 | No violation in 1,083 faults. It failed, since `live-fence` found every agent on the leader. That schedule now hands over first. |
| the outside check, 3 replicas, 6 minutes | 473e51c3 | 920201 | 4 jobs charged up to 3 s too little, and by a stricter copy 13 wrong dates of stops. All were in outages, and both causes are mended. |
| that copy, 5 replicas, 6 minutes | 473e51c3 | 920202 | 6 and 6 of the same, and one mistake of the copy's. |
| that copy, losing unsynced writes, 4 minutes | 473e51c3 | 920203 | 2 wrong dates. |
| the outside check, 4 minutes | 1f595864 | 920301 | No violation. |
| the outside check | 050c9983 | 920301 | 37 violations. Its own copy of a disk failed and left a server dead, which seems to explain 34. Two were a crash that used no restart while its relay was cut off. One was not traced: a finished job's history said that its shim had died. |
| the outside check, 4 minutes each: 3 replicas, 5, and losing unsynced writes | 6d62f591 | 920401 to 920403 | 2, 0 and 0 violations. One server shut down during a stop, and the other's rank got only its grace of 1 s to save. And a step's last 24 lines missed the output file after a cut and a requeue, as its status said. Both are open. |
| `bench/run faults`, stopped for want of time | c5ce4217 | 920102 | The 7 clusters of 19 that had finished had no violation in 729 faults. The tutorial's test failed once beside it, untraced, and passed alone. |
| 18 drills | bab22535 | | All met their targets. Those of upgrades, and those that miss by design, were not run. |
| the 176 scripts of known bugs | 050c9983 | | 175 passed. [0.2's `wait`](bugs/old-wait-fails-at-a-new-word.md) still fails. |
| `bench/run stops`, 58 cases and 400 scripts | 8a35aa97 | | No wrong result and 70 declines, against 0.3's 77. |
| `bench/run framework_scripts`, 60 scripts | 921f6bb8 | | 28 exact, 30 declined, 2 refused and none wrong, as under 0.3. |

Of 38 scripts from public reports 37 passed, and of 12 users' tasks 10. The other three do the same under 0.3.
Busy sites of 0.2 and 0.3 were upgraded with their jobs running, and judged by eye. No GPU was to be had.

CI failed one test at 47559959. Under a load of about 130, the cold start in `bench/run upgrade_site` outlasted a command's 15 s of patience. Slow cold starts are a known
issue, and that time is the benchmark's figure, so it now measures beyond 15 s. CI passed at c5ce4217, in 17 minutes. The last change to the source was 921f6bb8.

CI then failed at 9d07b6d1 on another machine, in [the test of taking turns](bugs/one-stall-ends-turns.md).

## The third pass

| an independent test of | found | of those, caused by fixes | left open, wholly or in part |
| --- | --- | --- | --- |
| the core, with the outside check | 13 | not judged | 3 |
| the clients, HTTP and launchers | 11 | not judged | 3 |
| the runbook's procedures and expiring credentials | 7 | not judged | 0 |
| the fixes to the core and the history | 5 | 5 | 0 |
| the fixes to traps | 5 | 4 | 3 |
| the fixes to the commands and the library | 14 | 12 | 2 |
| the cures of those | 5 | 5 | 4 |
| all | 60 | at least 26 | 15 |

Fourteen known issues and about 15 leads were mended too. A [search for tests that fail by chance](tests-that-fail-by-chance.md) mended about a dozen.
These fixes were undone, since they did harm: passing copies that read a queue, a port for launchers in scripts, adding unsent output to `srun`'s own files,
noting every failed `cp` in a trap, and marking disks in `store stop`. No independent test has read the last two fixes, to a trap's spin and to picks from pools.

Traps are the weak spot. No simpler design was found, and the list of commands whose failure is excused has grown. On 36 shapes from public scripts, neither 0.3 nor
cde8fe9e lost a checkpoint. On 20 harder variants 0.3 lost 2 and cde8fe9e lost 7; on 32 traps that had already begun, 22 and 10. The sweep was not repeated after the cures.

| run | commit | seed | result |
| --- | --- | --- | --- |
| the outside check, 5 minutes each: 3 replicas, 5, and losing unsynced writes | 9d07b6d1 | 930101 to 930103 | 0, 1 and 0 violations. The one was the check's: its load removed the server of a log that it followed. |
| a copy with quotas, rights and revocations | 9d07b6d1 | 930104 | 2, of a key that was refused once its user had left the tenant. That is mended. |
| that copy with stepped clocks | 9d07b6d1 | 930105 | 20: that bug twice, the relays' documented fallback 10 times, 4 of the harness, 3 of timing, and a lead on the calendar. Both runs first showed hundreds, for refusals that the new load provoked. |
| `bench/run faults`, whole | 2144e074 | 930201 | No violation in 1,231 faults. It failed, since schedule 16 missed its scene three times: all 3,020 agents were back within 0.3 to 0.8 s, before it had killed the leader. That order must be forced. |
| the outside check, 4 minutes each, likewise | 5ec91a32 | 930301 to 930303 | The first had 3 violations, and the others no violation. Three jobs were still queued at the end: two gangs each kept two idle servers and waited for a third. That is open, untraced, and has no test. |
| the 176 scripts of known bugs: parts 1 and 2, and then 3 and 4 | b5576292, 5ec91a32 | | 175 passed, and 0.2's `wait` still fails. One could not set its scene beside CI, and passed at the later commit. |
| `bench/run stops`, twice, before the last cures of traps | | | No wrong result, and 78 and 82 declines against 0.3's 77. The second is over a twentieth more. About half were stopped as they started, so the count may follow the load. |

CI passed at b5576292. At 5ec91a32 it failed one new expected failure, whose scene was wrong and is mended. The last change to the source was 6a915bcc. No GPU was to be had.

Nobody has tried these: systemd, limits under cgroups of version 2, Nextflow, DeepSpeed's launcher, and Enroot with GPUs. No record judges fair share's order.
The fault run's bounds on usage are so wide that they would miss a doubled charge.

Leads that nobody has followed:

- `--env RANK=64` is ignored, and a plain job does not get its submitter's umask.
- `hocket submit python - <<END` succeeds with nothing run. A queued `hocket shell` that is killed in an outage runs later.
- A backup is compared with no digest, so one that other code replays is "saved and checked".
- While the store is full, a job that has ended shows as running. A full store's file grew by 600 to 900 MiB as a member joined.
- `why` does not name a link that is down. Under a quota of 0, a job is accepted and waits for ever.
- `give-up-history` may race with a restore. `check-nvidia` has no rule for recovered errors.
- In the prelude of traps, `_hocket_go_on` lacks the `eval` that cured the spin.

## The fourth pass

| found by | found | of those, caused by this pass's fixes | left open, wholly or in part |
| --- | --- | --- | --- |
| an independent test of the core, with the outside check | 5 | 0 | 1 |
| one of the users' manual | 4 | 0 | 2 |
| one of the operators' manual | 2 | 0 | 1 |
| one of the fixes to the commands | 2 | 2 | 0 |
| one of the fixes to traps | 3 | 3 | 3 |
| one of the fixes to memory, the history and the fault run | 1 | 0 | 1 |
| one of the fixes to the core | 2 | 2 | 2 |
| one of the fixes to the library | 5 | 1, and part of another | 3 |
| the project's tests, on a new machine | 2 | 0 | 0 |
| the outside check | 2 | probably 1 | 2 |
| all | 28 | at least 8 | 15 |

Smaller finds, and the bugs that cures left, are only in the known issues. About 20 known issues were mended, wholly or in part, and several of the last pass's leads.
One fix was undone: ending a failed script's background loop at once. No independent test ran the last cures, except those of the library.
Several open wrong results have had no attempt at a fix, and some are worse than in 0.3: the known issues say which.

| run | commit | seed | result |
| --- | --- | --- | --- |
| the outside check, 4 minutes each: 3 replicas, 5, and losing unsynced writes | 03b675b6 | 940101 to 940103 | 1, 2 and 0 violations. All were taken for the check's own mistakes, which nobody confirmed. |
| a copy that judges the queue's order, waits and hangs | 03b675b6 | 940111 to 940113 | 16 waits beside room, of three causes, of which two are mended. One job was taken for hung just after it woke. Fair share's order held. |
| that copy, after the fixes | | 950111 | 2 waits, which look like the open cause. |
| the outside check, cut short in its last listings | bf335f06 | 930301 | All jobs ended this time. 2 violations, for one crash that got a free restart. |
| `bench/run faults`, whole | bf335f06 | 940201 | It passed, with no violation in 1,187 faults. |
| `bench/run faults`, whole, beside CI | 8d91d0eb | 940202 | It failed, with 4 violations in 981 faults and 7 unfinished schedules. No job started for 23 s and for 35 s, an answer took 6.6 s, and a relay got its agents back too late. The run needs the whole machine, so load may be the cause, but that was not traced. |
| the outside check, 10 minutes each: 3 replicas, 5, and losing unsynced writes | 8d91d0eb | 940301 to 940303 | 4, 2 and 0 violations. Four jobs were [charged too little](bugs/jobs-are-charged-too-little-in-faults.md). One crash was blamed on a silent server, so its job ran once more than it was allowed. Both are open. |
| the 176 scripts of known bugs | 8d91d0eb | | 175 passed, and 0.2's `wait` still fails. |
| `bench/run stops`, 400 scripts, before the last cures | | | No wrong result, and 67 declines. |
| `bench/run framework_scripts` | 8d91d0eb | | 28 exact, 30 declined, 2 refused and none wrong. |

Of 38 scripts from public reports 34 passed, three lacked Apptainer, and `etcd/release_3_7` raised an `AttributeError`, untraced. Of 12 users' tasks 10 passed.
CI failed [one test](bugs/lab-left-a-zombie.md) early in the pass. It then passed twice running on clean clones with the last source, which is 8d91d0eb's. No GPU was to be had.

## What the fixes cost

`bench/run scale --servers 12000 --parts acks --seed 4101` ran alternately on a fresh machine of 32 cores, with no violation. Only memory differs beyond the noise.
Why one run timed fewer jobs is not known.

| | 123313d3 | e83db4ee |
| --- | --- | --- |
| `acks_per_s` | 2,668, 2,606, 2,593 | 2,755, 2,589, 2,676 |
| `ack_p99_ms` | 30.8, 51.1, 46.8 | 27.9, 28.8, 43.0 |
| `status_p99_ms` | 27.1, 46.2, 37.9 | 29.4, 24.5, 32.5 |
| `replica_mib` | 1,075, 1,085, 1,113 | 1,140, 1,126, 1,116 |
| `timed_jobs` | 209, 201, 233 | 207, 211, 150 |

The parts `starts` (at c5b0ac27) and `failovers` (at a9004f6c) ran in the same way, with no violation. Bursts and storms are slower. No other part was measured.

| | 123313d3 | 0.4 |
| --- | --- | --- |
| `start_p99_ms` | 199, 112, 107 | 72, 301, 82 |
| `burst_s` | 1.46, 1.52, 1.59 | 1.85, 1.79, 1.71 |
| `failover_s` | 1.94, 1.98, 2.08 | 1.70, 3.22, 1.74 |
| `converged_s` | 4.39, 5.33, 4.23 | 3.91, 5.22, 4.07 |
| `storm_s` | 16.3, 16.7, 18.7 | 17.5, 31.6, 23.9 |
| `store_mib`, after the failovers | 266, 272, 290 | 323, 371, 371 |

`bench/run sites --seeds 1` gave this goodput, in percent, for the seeds 1, 2 and 3. fa356d94 gave the same as 01f62889, and with new leaders was within 0.12 point of 123313d3.

| | 123313d3 | 01f62889 |
| --- | --- | --- |
| without stops | 81.56, 81.47, 81.49 | 81.51, 81.47, 81.54 |
| with stops | 83.30, 83.22, 82.99 | 83.18, 83.20, 83.04 |
| with flows unseen | 82.41, 82.54, 82.38 | 82.38, 82.52, 82.43 |

These are the largest other costs. Only those in milliseconds were measured.

- On a full pool a round of CPU jobs takes 13 ms with 1,000 different queued sizes, and 1.2 s with 50,000.
- A stop syncs the checkpoint's whole file system, for up to 30 s more.
- A change of a running job's limit waits up to 3 s.
- After a cut, a true hang is found up to 120 s later. Switching a server off waits 16 s after a replica falls silent.
- Beside a dead server that nobody fences, a cancelled job can keep its other servers for its save limit.
- A training's submission costs a replica about 0.14 ms more for each KB of script.
- Checking its indexes takes a replica 4.5 to 6 s of a core every 6 minutes and 80 MiB, with pauses of up to 170 ms, at 140,000 jobs and 100,000 servers.
- A task's end can take up to 5 s more, for unsent output. `/usr/bin` is read-only to a script that names `srun` and sets its `PATH` anew.
- Lists of old jobs are slower until the summaries that 0.3 stored have been rewritten.

## What 0.3 stored

`tests/scheduler/generated` sends every command, with the real planners. 0.3 wrote 20 logs of 1,000 entries with it, with their snapshots and history records.
They are of seeds with the default policy, timed or not, or Cassini's, on which no planner hung or raised. Format 6 needs no migration while new fields
have defaults. 0.3 also wrote a history's file, with the records of one log, and an agent's folder.

# Checking the fixes from outside

An independent check, by somebody who wrote none of the code, judged running clusters against [the checklist](../tests/faults/checklist.md).
That has all 134 lines of the frozen list, word for word, except that C1 to C4 name the brief as their source.

In 19 runs there were 90 minutes of faults: 2,067 faults and 31,401 jobs. No acknowledged job was lost, ran twice or shared a slot.
**It found one wrong answer, and two lesser things.** Fixes were still landing, so the runs are of many commits.

## How

Every replica and agent is the unmodified program, with namespaces and a disk of its own, on one machine. There are 16 servers.
Only outside records are judged: clients' calls, what jobs' processes write and lock, agents' audit files and nodes' logs.

- **Plain** runs have small jobs, gangs, stops, limits, arrays, dependencies, batch scripts, logs and steps. Nodes are killed, paused,
  cut off and shut down, lose power, and get full, old or empty disks. With *lost writes*, a power cut loses what was not synced.
- **Wide** runs add damaged and hung disks of the store (24 and 5), revocations that old disks forget (137, tried 19,264 times), a changing quota
  (625 jobs), a hostile user (6,723 forbidden requests, floods, and 187 prying jobs), containers (115), failed health checks (17) and
  automatic fencing (17 power-offs). From seed 51009 they have six kinds of wrapper around trainers, and from 51010 interactive jobs.
- **Restores** (37, with recoveries) are done twice, killed halfway, done without one replica, or followed by an old disk. Meanwhile chosen, dated
  and future-dated keys are sent again, and an operator releases jobs.

## The runs

The machine has 32 cores, and was shared. The load is the median of its load average. Records were judged again as the checks grew stricter.

| commit | seed | kind | replicas | options | minutes | load | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c527927 | 51001 | unchanged | 3 |  | 5 | 107 | 131 | 1,569 | 5 refusals |
| c527927 | 51002 | plain | 5 | lost writes | 5 | 107 | 145 | 1,892 | 1 compiler |
| 94fcd78 | 51003 | wide | 3 | fencing | 1 | 110 | 24 | 196 | 1 compiler |
| 94fcd78 | 51004 | restores | 3 |  | 4 | 92 | 57 | 446 | 1 compiler |
| 37b19f0 | 51005 | wide | 3 | trusted disks, fencing | 5 | 90 | 119 | 1,971 | 0 |
| 37b19f0 | 51006 | wide | 3 | lost writes | 5 | 90 | 123 | 2,104 | 1 compiler |
| 39023e9 | 51007 | plain | 5 | trusted disks | 5 | 74 | 142 | 2,397 | 0 |
| 475e7ce | 51008 | restores | 3 |  | 5 | 66 | 71 | 625 | 0 |
| 9e562be | 51009 | wide | 5 | fencing | 5 | 70 | 122 | 2,257 | 1 port |
| 4595e45 | 51010 | wide | 3 | only long partitions and restarts | 5 | 72 | 27 | 850 | 2 of the check |
| a5fd1ea | 51011 | wide | 3 | lost writes, only shutdowns, pauses, blackouts, full and damaged disks | 5 | 60 | 169 | 2,306 | 5 port |
| 4a39e8c | 51012 | restores | 5 | lost writes | 5 | 47 | 88 | 466 | 0 |
| 80d884a | 51013 | plain | 3 | lost writes, trusted disks | 5 | 41 | 158 | 2,148 | 0 |
| 80d884a | 51014 | wide | 3 | fencing, only silent and sick servers, and failovers | 5 | 40 | 100 | 2,353 | 3 port |
| f2f825d | 51015 | wide | 5 | lost writes, trusted disks | 5 | 33 | 141 | 2,403 | 0 |
| f2f825d | 51016 | plain | 3 |  | 5 | 33 | 120 | 2,388 | **1 shutdown** |
| 3edf41f | 51017 | restores | 3 | lost writes | 5 | 26 | 65 | 563 | 0 |
| 3edf41f | 51018 | wide | 3 | fencing | 5 | 188 | 107 | 2,461 | 3 port |
| 3edf41f | 51019 | plain | 5 |  | 5 | 188 | 158 | 2,006 | 1 of the check |
| 4c3e1ae | 51006 | wide | 3 | lost writes | 3 | 37 | 81 | 1,620 | 86 |
| 4c3e1ae | 51008 | restores | 3 |  | 3 | 56 | 46 | 234 | 33 |

The last two are controls, from before the fixes, and are not in the totals. They show that the new checks can fail: keys ran twice, revoked users were
served, and half a model was published. The one with restores lacked the client's own keys. In the run of seed 51013, 81 violations were planted
for the plain checks, and all were caught. The run of seed 51004 hung in the check's own teardown, after its record was complete.

## The violations

- **Shutdown (P13, T2, T5).** A job with `--requeue-at-limit` was saving at its time limit when its server was shut down. The shim cut the save to the grace, and
  reported the limit and not the shutdown. So the stop was shown as `killed`, and the job failed, where it should be `lost` and run again. With the order
  forced, it happens at 3edf41f and at 4c3e1ae alike. [It has since been mended](bugs/shutdown-fails-a-save-at-the-limit.md).
- **Port (A17).** A gang's task ended on its first server, and the next job there got the same `MASTER_PORT` while the gang's other tasks still ran. Once,
  after an agent's restart, a task even started while another user's job had that address. It would have reached the wrong job, but these jobs send nothing.
  [It has since been mended](bugs/two-jobs-on-one-port.md).
- **Compiler (C4, P11).** The first six runs skipped the step of [deploying](../docs/deploying.md) that compiles the planner, and placed nothing for their first 64 to 84 s.
  In two of them an early outage excused that. With the step, the first job starts in about a second or less. It costs only time, but a start does wait for a cache.
  [It is still open](bugs/no-start-while-the-planner-loads.md).
- **Refusals (P8).** `--requeue-at-limit` without `--checkpoint` is now refused as `malformed`, which the check did not expect. The refusal is sound: it is explicit,
  no such job ran, and without a checkpoint nothing can show a save. Such jobs name a checkpoint in all other runs.
- **Of the check.** Two gangs went back to the queue, unstarted, because a server was cut off or lost power. And one `srun` lost the end of a task's output, and said so, when its
  servers were apart for 134 s, which is X6.

## Changes to the check

It now accepts those three, and only so: a gang after a power cut or 15 s of a fault there, with no process started and no restart used; the output after two
minutes, with the notice.
The rest are stricter:

- A stop is `saved` only with a checkpoint, and `unconfirmed` only without. Both need every process to have saved. The planner may stop no job that names none.
- Silence no longer excuses the failure of a starting gang, nor does a task that never started excuse `srun`'s lost output.
- A full disk no longer excuses a log that is short, or has a hole, with no notice.
- An outage excuses no wait that was already too long when it began.

From seed 51012, jobs with no checkpoint have recipes of their own, so that they do not keep the planner from stopping the others.

## The project's own fault run

`bench/run faults --seed 510527` at 3edf41f, beside other work at a load of 120 to 145, had 890 faults and 38,237 jobs. It found no wrong answer, and
**two missed deadlines** (P11), of 19 and 20 s where 15 are allowed. Both are open.

- In `trusted-blackout`, the store took 4.7 s to start from a disk, and the planner 10.7 s more to load.
- In `damaged-database`, the store tried two disks in turn, and verified each, in 6 and 11 s. [It has since been mended](bugs/disks-tried-in-turn.md).

## After the last fixes

| commit | check | seed | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- |
| 612acd8 to 681f055 | independent, unchanged, with lost writes | 52001 | 129 | 2,266 | 0 |
| 681f055 | the same, with 5 replicas and trusted disks | 52002 | 141 | 2,433 | 0 |
| 6e5919b | the same, with no options | 52003 | 134 | 2,306 | 0 |
| 6e5919b | `bench/run faults` | 520105 | 915 | 38,264 | 0 |

That fault run does not cancel the earlier one, since nothing was done for its two deadlines. The wide runs, which found the shared port, were not repeated after its fix.

## What was judged

| lines | judged | how, or what was left out |
| --- | --- | --- |
| B1 to B4, C1 to C3, P1 to P3, P5 to P11, P13 to P16 | yes | Calls against processes' lives, kernel locks and audits. Only 18 of 1,451 stops were the planner's. |
| P4, A3 | in part | No audit accepts a lower epoch, but no old message was played again. |
| P12, C4 | in part | No job stalls, and work goes on. Needless plans were not judged. |
| K1, K4 to K6, K8, S1 to S4, S7, S8, S11 | yes | Keys and changes sent again, through all faults of the store. No exit codes of commands, upgrade or move of a replica. |
| K2, K7, K9, S9, S10, S13 | in part | Old keys after restores, full disks, the client's `wait`, holds and releases, and killed planners. No history or store was filled. |
| A1, A2, A4, A6 to A10, A19 | yes | Every failure needs a fault. Orphans, drains and every byte of logs are judged. No log reached its size limit. |
| A5, A12, A14, A15, A17, A18, A20 | in part | Garbage in the gate's file, periodic health checks, fences' causes, no false hang, ports and world sizes, Podman, and exit codes. |
| Q1, Q9, Q10, Q11 | yes | The first job, arrays, dependencies, holds and updates. Not under fair share. |
| Q2, Q4 to Q7, Q13 | in part | Longest waits, refusals, the quota at each placement, and jobs' states and histories. |
| T1, T2, T4, T5 | yes | Counters in checkpoints, and files that wrappers publish. |
| T3, T7, E1, E2, E5, E7, E8 | in part | Time to save, spared recipes, steps' bytes, interactive jobs through outages, and scripts with `srun` that requeue. |
| U1 to U3, U5, U7, U8, U10 | in part | Forbidden requests, revoked certificates and tokens, accounts, and jobs that pry. No expiry, and only small floods. |
| B5 to B7, G1 to G6 | no | Jobs send no bytes, and there are few agents. |
| K3, K10, K11, S5, S6, S12, S14 | no | No clock was stepped, word was false, release was mixed or bound was reached. |
| A11, A13, A16, Q3, Q8, Q12, T6, E3, E4, E6, E9, U4, U6, U9, D1 to D5 | no | No limits on cores or memory, fair share, frameworks, browser or tools. |
| X1 to X12 | | They are exceptions. Only X3, X4 and X6 to X8 were used as excuses. |

# Faults in the simulator

**The problem.** Every goodput figure assumed that nothing breaks, yet a job of 2,048 servers loses one about every three
hours. No work on recovery could be measured.

## Design

A prototype told the planner of faults directly, and had its own copy of the backoff. Each new rule would have been
written twice. We split the work in three instead:

- `Hardware` and `Playback` hold what is true: what is out, who is hit, and which loops are lost. A replay needs only these.
- `Detection` holds when the scheduler hears of it.
- `sim/scheduler.py` says it to the real state machine as agents and operators would: a failed health check, a silence,
  exits, a fence, a partial release, a link that is down. Backoff, avoided servers and the next request are the machine's.

The simulation wakes for the machine's alarms, and plays any stop that the machine proposes by itself. A test makes a
failed health check move a server's jobs, and the move appears in the log.

Slurm's settings use the same machine, but their failures blame no server and skip the backoff. Expediting is a planner.

**What is not the real code.** The watchdog and the power command do not run: their delays are the table in
`detection.py`, which must change when they do. The state machine has no command for a slow server, so nobody tells it of
one. Nothing advises an interval yet, though `Playback.start`, the log and the replay take one.

**A wrong first try** gave each job 10^9 restarts. The cases worked out by hand passed, and every larger run failed: queued
specs are packed, and unpacking checks the bound of 100. A job now has one restart, and gets it back at each hit.

**Refused:** faults that leave two racks with no common spine. The model does not say what a flow does then.

## The baseline

3,000 servers with sprayed routing, for five days. Four jobs of 512 to 2,048 servers have priority and offer 60% of the
capacity, and ordinary jobs offer 50%. Each of four seeds has its own jobs and faults, from the prototype's generators. The
stride is 32. Jobs save hourly at 10 s each, or their owners *tune* that to `sqrt(2 * stall / (servers * fault rate))`.
The other columns are means over the seeds.

| policy | goodput by seed, % | mean | the prototype's | huge jobs' time training | outage in minutes: median, p90 |
| --- | --- | --- | --- | --- | --- |
| `hocket` | 83.6, 88.7, 91.5, 87.3 | **87.8** | 86.2 | 66% | 40, 228 |
| `best-fit` | 88.6, 86.0, 90.8, 89.0 | 88.6 | 88.8 | 87% | 9, 25 |
| `best-fit-expedite` | 88.8, 88.0, 91.2, 88.9 | **89.2** | 88.9 | 88% | 8, 17 |
| `hocket`, owners tune | 90.4, 91.5, 93.3, 92.6 | **92.0** | about 91 | 80% | 31, 125 |
| `best-fit`, owners tune | 90.8, 91.2, 92.3, 91.5 | 91.5 | | 91% | 11, 40 |
| `best-fit-expedite`, owners tune | 91.2, 90.8, 92.8, 91.6 | **91.6** | 91.9 | 92% | 8, 17 |

`best-fit-expedite` stands for tuned Slurm, since it was the prototype's best. We did not run all 14 settings, or check
the guard. Expedited, on the first seed, `switches-1h` made 88.9, `switches` 88.1 and `tidy` 87.6 (87.4 on the second).

| points lost to | broken | lost work | checkpoints | reloading | detection | slow servers | stops | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hocket` | 2.3 | 4.8 | 0.3 | 1.3 | 0.1 | 1.3 | 1.2 | 0.9 |
| `best-fit-expedite` | 2.3 | 4.6 | 0.3 | 1.2 | 0.5 | 0.6 | 0 | 1.2 |
| `hocket`, owners tune | 2.3 | 0.7 | 1.0 | 1.2 | 0.1 | 0.9 | 1.1 | 0.7 |

Hocket is 1.6 points above the prototype's figure, which is one standard error of these seeds, so it is no gain. Its
outages agree (the prototype had 40 and 203 minutes). Run on the first seed, the prototype gave `best-fit` 87.6 against
our 88.6, with the same broken share (2.68%) and cost of checkpoints (0.26%). Most of that gap is lost work, which depends
on which jobs happen to be hit. We did not trace where the two runs part.

## Other checks

- Small cases are worked out by hand, to the second, in `tests/sim/test_hardware_faults.py`.
- 59 random small sites, with 770 hits, ran and replayed with no bad decision. They had overlapping faults, repairs within
  seconds, shared servers, all four routings and changes of leader. Of the first 46, each replay gave its run's goodput
  within 0.1 point, but for two of `ideal`, whose network a replay does not have.
- Without faults, four decision logs are the same byte for byte, and any change in speed is below the noise. Processor
  seconds of three alternating runs on a busy machine:

| site and policy | before | after |
| --- | --- | --- |
| random 2, `hocket` | 13.5, 10.1, 11.3 | 11.8, 12.1, 10.0 |
| random 2, `tidy` | 2.9, 2.1, 2.0 | 2.6, 1.7, 2.1 |
| random 3, `best-fit` | 4.3, 3.6, 3.4 | 2.8, 3.5, 3.7 |
| `narrow-restless`, `best-fit` | 2.4, 2.7, 1.9 | 2.0, 2.4, 2.1 |

## What an independent check found

It worked out every hit and failure again from the logs alone, and aimed faults at the first second of jobs' saves. Random
faults had seldom landed there.

- **A crash or a hang during a save could end the simulation with an error.** The state machine stops no more jobs of a
  recipe that failed to save. The planner was not told, and all simulated jobs shared one recipe. Telling the planner alone
  would have switched off all stops for good, so jobs now have their own recipes too.
- **A second fault was ignored.** After a crash, and the loss of a rack 10 s later, Hocket started the job again in 16 s,
  with no fence. It now takes 1,811 s. The first fault still sets when the job fails.
- A job with `change` went back to its first loop at any later start. This alters such workloads' logs, with or without faults.
- `faults.jsonl.gz` was ignored, and a sick rack slowed its servers. A link that went out as the only other came back
  divided by zero.

We also tried accepting sprayed racks that share no spine, since each still has the sum of its links. Hocket's planner
rightly joins no such racks, so its job never started while the baselines' ran. Such files stay refused.

The baseline above was measured before these mends.

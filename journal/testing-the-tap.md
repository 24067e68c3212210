# Testing the tap where it meets older features

The tap was read beside stops, hangs and slow servers, and then used with real PyTorch over gloo. Each bug below has a test that failed before its fix.

| what went wrong | why | the fix |
| --- | --- | --- |
| A second training in one process hung. | Watching imports `torch._dynamo`. Modules that it loads take the default group as a default argument, so the first group and its store lived for ever, and the next met on stale keys. | The tap joins before the group becomes the default. |
| A late rank of a short program waited for twice its timeout, which is an hour by default. | It opened a second connection to a store whose host had finished. | That connection gets 3 s, and is opened before the slow import. |
| An exception from the job's signal handler was lost. | Handlers run inside the tap's waits, which caught everything. | An error that came through a handler's frame is raised again. |
| A forked child that trained wrote over its parent's records. | It shared the file, and had its own count. | Each process has its own file. |
| A hung job "went on" when its agent restarted or its shim paused, and its limit grew fourfold. | The taps' count was part of the token of progress, but not of the note for the next agent, nor of a stale token. | It is part of both. |
| The first stage of a sound pipeline was named as 37% slow. A stoppable job would have been moved. | Each stage has its own burst, and the forward one is shorter. | A tapped server is waited for only if its burst ends with the others'. |
| Servers numbered loops one apart once the loop had shortened. | The marker keeps its first length, so the loop after the last listed one passed for it. | Only the nearest end counts, and two must match. |
| A trial with a brief or random job withdrew a proved version from the whole site. | Both were judged as the tap's faults. | Nothing is recorded. Different weights cost one more plain run. |

The first fix for handlers raised any error that had passed through a frame outside Hocket, PyTorch and the standard library. That was wrong: a broken library that only the compiler imports would have ended the job.

## What held

Two tapped DDP jobs shared a link for 330 steps, on a machine with a load of about 45. A shim was paused twice, and an agent and the leader were each paused and killed, for 10 s and within a hold.

- Both ended with a plain run's weights, in their first attempt. A step took 753 ms in turns, against over 800 ms before the plan. The longest took 1.3 s.
- All hosts had one shift for each plan version, and all 802 holds ended within 15 ms of a turn.
- A paused shim's job ran free within 3 s. A killed shim cost its job an attempt, and no restart.

The run was repeated after the last fix, with the same results over 1,115 holds. In it a hung job stayed hung while both its agents were killed, and the pipeline was not blamed.

The six `held-` schedules ran twice with seed 539521. The first run ended with a diverged replica: its checkout had been updated meanwhile, so the restarted replica had a
field in `Job` that the others lacked. The second, on a checkout that stood still, had no violation and no miss.

Twenty-two uses of `torch.distributed`, with `torch.compile`, `join` and sparse tensors among them, gave the same results and errors tapped and plain.
So did forked data loaders. Stops under `pytorch_stops` and the Trainer, `srun`, a time limit, a cancel and an install with no compiler behaved as the manual says.

## What is left

- A script can tell that the tap has set `PYTHONPATH` or `LD_LIBRARY_PATH`. `$PYTHONPATH:/x` and `${PYTHONPATH:+$PYTHONPATH:}/x` then give one value, though only the first would have meant the current folder. So the tap cannot put that back.

## Loops that were planned too long

The `held-` schedules missed their situation in three of the first run's eight tries. Steady loops of 200 and 206 ms were planned as 210 to 258 ms, so the rule rightly declined the plan.

1. Each server's first rate comes from a window of about 2 s, and its count begins whenever the agent first reads the job's record. In a model of those looks around the real `Window`, two equal
   servers differed by over 1.2 times in 36% of tries. The failed run's own rates were not examined.
2. The planner keeps a matrix that overlaps the latest by 0.9. So shares of 1.17 and 0.83 outlive every better measurement.
3. A job that fills its link then seems to overfill it, and its burst is lengthened by that share. Rates of 1.4 to 1 gave a period of 221 ms, in `tests/planner/test_full_links.py`. The neighbour got that period too.

| option | outcome |
| --- | --- |
| better first rates | Not built. Any window holds a whole number of bursts, so a gated job has the same error, and the first matrix would still be kept. |
| follow every change of the matrix | Not built. Noise would change plans, and the recipe's matrix. |
| never lengthen a measured burst | Not built. A declared burst is kept while its links explain the measured one, and a link may slow later. |
| lengthen it by no more than is seen | Chosen. It covers any error in the matrix. The correction is a factor of the paths, and is dropped when a link's capacity changes. |

The first version wanted three fast reports in a row. But a job that has declined its turns mostly collides, so now one is enough, after two that may be stale.
Until then the plan is as wrong as before, and the job runs free.

The six schedules then ran once with the same seed, at a load of about 70, with no violation and no miss. Loops were still first planned as 210 to 231 ms, and each was put right within 50 loops.
In simulations of five presets and six sites, with traffic reported, the correction never applied.

## Bursts that vary by themselves

On an idle machine DeepSpeed gained 0.99 in one run and 0.949 in another, where its worse job had 0.940. The follower's budget was suspected, since a tap cannot split the wait for a turn that is given up.
It is the same as the gate's. With 450 ms of compute, bursts of 325 to 450 ms, a period of 805 ms and no rival, on made-up time:

| loops | gain, tapped | with a gate | most loops lost, by either |
| --- | --- | --- | --- |
| 44 | 0.873 | 0.873 | 6.8 |
| 88 | 0.932 | 0.932 | 6.8 |
| 1,000 | 0.990 | 0.990 | 9.7 |

So the plan is wrong: its period is below the mean loop of 838 ms. The job spends two overdrafts in finding that out, which is within the promise's ten loops, but over 5% of the benchmark's 80 timed steps.

**This is not mended.** A report of uneven bursts looks just like one of steady bursts that sometimes collide, so any rule on today's reports would change steady jobs' plans too.
Planning on the mean is not enough either: a period of 860 ms with the same slip gained 0.92 over 88 loops. The planner needs the spread of the bursts that met no rival.

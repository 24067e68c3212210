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
- The `held-` schedules missed their situation in three of the first run's eight tries. Steady loops of 200 and 206 ms were planned as 210 to 258 ms, so the rule rightly declined the plan.
  The likely cause is that the servers' first rates come from windows of different lengths, and the planner lengthens the burst of a job that fills its link by that imbalance. It is not proven.

# Judging `--after-save`, and three holes at a cancellation

## The problem

`--after-save` ran under `sh -eu`, and its exit code confirmed the copy. But `set -e` passes over a failure early in a pipe, before `&&` and behind `&`.
So `tar c run | gzip >kept` on a missing folder was shown as saved, and `tar ... | gzip >kept && rm -r run` deleted the save.

## Options

Only the last was built.

| option | what is wrong with it |
| --- | --- |
| `bash -o pipefail` alone | It mends only pipes. |
| Trace the command, and fail if any program does | `cp a b \|\| cp a c`, `grep -q` and the probes inside a cloud's client would fail a finished job. A `cd` that fails is no program. |
| Refuse such commands at submission | They are the usual way to write a copy. |
| Turn `&&` into `;` | Inside a function that is called before `\|\|`, the `rm` after a failed `cp` would then run. |
| **Insert text between its commands** | It needs a small reader of shell syntax. A script that the command runs is still judged by its own code. |

`a && b` becomes `a; (exit $?) && b`. That means the same everywhere, but `set -e` now applies to `a`, and to what is inside it. A test is left alone, as is a list with a later `||`.
A job behind `&` gets a parent that reports its start and its code to the shim, and passes a `kill $!` on. Waiting for a pipe to close would have been shorter, but a daemon,
or the `sleep` of a killed watchdog, would hold it open. A writer that dies of SIGPIPE is excused, or `yes | cp -i` would fail.

`tests/agent/shim/test_strict_shell.py` has 33 commands that must fail, 20 that must print what bash prints, and random nests of them in which each part is made to fail.

A step's container used to end with its step, and its `/tmp` with it. Under `--after-save` the shim now keeps that of the trainer's step, or of the latest step if it has seen no trainer.

## Three holes

| hole | cause | mend |
| --- | --- | --- |
| Cancelling `trap ... EXIT; srun train` took all of its grace, unless the job was stoppable. | The task was held at its exit for the trap's sake, the trap waited for `srun`, and `srun` for the task. No setting of `bench/run stops` had both `srun` and such a job. | A child of the shim is released, since no trap can see it. The benchmark has two more settings. |
| A cancelled job could submit its successor during a stop's `--after-save`, or before its agent had heard. | The client asked the scheduler only if the shim had left a note that it was ending. | Inside a job it always asks, which costs one read for each submission. The note is gone. |
| Beside a silent server, a trap ran but `--after-save` did not. | A trainer that got no warning counted as a save that had failed. | It runs, as after a crash. Putting back the test in which a stop holds the job first showed this. |

The first was reported as a hang of `sbatch` in a trap on two servers. Neither `sbatch` nor the second server had any part in it.

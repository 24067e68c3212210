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

`tests/agent/shim/test_strict_shell.py` has commands that must fail, others that must print what bash prints, and random nests of them in which each part is made to fail.

A second reader gave some 230 commands to both the rewriter and plain bash. The first reader of syntax matched nested things with patterns, and so inserted text where no command begins:

- `rm !(best|last)` also removed `best`, and a here-document with an indented copy of its end word was changed.
- Nested arithmetic, `[[ (a)]]`, `for ((...)) do` and `time -p` were errors, which showed only after the save.
- `head <(list)` failed by SIGPIPE. A failure in backquotes, in `<(exec ...)` or in a pipe that began with a test was missed.

It now descends into every kind of bracket. Bash accepts its rewriting of all 796 shell scripts on a Debian machine, and its `--pretty-print` showed no inserted text inside a word, in those that have no backquotes.
Two things remain, as known issues: `kill -9 $!`, and a writer such as Python that reports the loss of its reader as an error.

A step's container used to end with its step, and its `/tmp` with it. Under `--after-save` the shim now keeps that of the trainer's step, or of the latest step if it has seen no trainer.

## Three holes

| hole | cause | mend |
| --- | --- | --- |
| Cancelling `trap ... EXIT; srun train` took all of its grace, unless the job was stoppable. | The task was held at its exit for the trap's sake, the trap waited for `srun`, and `srun` for the task. No setting of `bench/run stops` had both `srun` and such a job. | A child of the shim is released, since no trap can see it. The benchmark has two more settings. |
| A cancelled job could submit its successor during a stop's `--after-save`, or before its agent had heard. | The client asked the scheduler only if the shim had left a note that it was ending. | Inside a job it always asks, which costs one read for each submission. The note is gone. |
| Beside a silent server, a trap ran but `--after-save` did not. | A trainer that got no warning counted as a save that had failed. | It runs, as after a crash. Putting back the test in which a stop holds the job first showed this. |

The first was reported as a hang of `sbatch` in a trap on two servers. Neither `sbatch` nor the second server had any part in it.

## Every end, measured again

`bench/run stops --only shapes` now has 193 scripts, 15 of them new, each with a handler and with the library. Each setting was run once.
No run published, hung, or lost its copy in silence. Every run of the 65 newer scripts was right, where the runs were listed one by one.

| a cancellation | runs | right | no copy, which the status shows | no save |
| --- | --- | --- | --- | --- |
| on one server, stoppable or not, on a machine without PyTorch | 386 | 356 | 28 | 2 |
| under an agent that is not root | 386 | 358 | 28 | 0 |
| in Apptainer, under another account | 386 | 356 | 28 | 2 |
| with `srun`, on one server or two, stoppable or not | 370 | 340 | 30 | 0 |
| on two servers | 370 | 341 | 28 | 1 |
| a time limit instead | 370 | 342 | 28 | 0 |

Of the first 256 runs, 228 are right, as [before](holding-the-exit.md#cancellations). Release 0.4 was not run again: it had 220, and 16 of its right runs now lose their copy.
The pairs with no save are the script that needs torchrun, which was missing there. The benchmark now says so first, except for its container, which never has it.
The single one mixes a rank that uses the library with one that does not, so their collectives do not match. It had no save in 40 of 40 further runs, nor in 0.4.

Stops of the first 256, under an agent that is not root: without options 251 were declined and 5 saved. With `--trainer` and `--after-save`, 236 saved and 20 were declined. None was wrong.
Stops were not run with `srun`, on two servers or in a container by this benchmark. The tests have each of those.

Of 2,000 fresh random scripts (`--first-seed 9100000`) none published: 1,591 saved, 362 declined a stop, and 47 had not begun to train.
`bench/run framework_scripts` had no wrong result: 28 exact, 30 declined and 2 that fail by name, and of the blind scripts 6 exact and 24 declined.
`bench/run recipes --seeds 1 --first-seed 9100`, a tenth of its usual size, had none in 9 jobs, in which each kind of fault struck every recipe that it applies to.

Two earlier changes were checked by undoing them. Without the wait's look at held exits, a new test in `test_peers.py` hangs.
Without the containment of `tell_again`, `test_faults_in_telemetry.py` fails.

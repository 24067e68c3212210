# Does the replayed step catch anything that the walk misses?

The 60 scripts have the same verdicts without the replay, but the walk was tuned on them. So 30 new
ones were model-written from the recipes alone, and committed before the checks were read. The rule,
fixed in advance, was to delete the replay if it caught nothing there that the walk missed.

`bench/run framework_scripts --scripts bench/framework_scripts/blind.toml` runs them. One needs SciPy. CI runs none.

| with the replay | exact | declined by the walk | declined or failed by the replay | wrong |
| --- | --- | --- | --- | --- |
| Lightning | 3 | 12 | 0 | 0 |
| Trainer | 3 | 12 | 0 | 0 |

With `--no-replay`, all 30 have the same verdicts.
The walk names state in globals, closures, default arguments, generators, hooks, a memory map, an open file and a data frame.

## What this does not show

- None in 24 leaves room for a true rate of about 12%, at 95% confidence.
- All run on one rank and on processors, and none takes the cure that its decline names.
- The walk declined every script that has unsaved state, so the replay ran only on the six sound ones.
- None keeps state that no reference leads to. The tests have such cases, which only the replay catches:
  a hidden variable of a library, and a SQLite file that each step opens anew.

## Decision

By that rule the replay should go. It stays, because without it a stop gives wrong results in silence that the walk cannot be made to see.
Each script below was stopped once under Lightning, with the replay and with `harmless=["replay"]`:

| what a step uses | with the replay | without it |
| --- | --- | --- |
| a counter that the kernel keeps, read and set by `signal.alarm` | fails, and says why | **succeeds with other weights** |
| C's `rand()`, through `ctypes` | fails, and says why | **succeeds with other weights** |
| a variable of the environment that differs in the next attempt | fails, and says why | **succeeds with other weights** |
| a count in SQLite, at a forced end | fails, and says why | exact |

The first is the scene of three tests, in `test_checked_stops.py` and `test_exact_resumes.py`, which would have had to go or become known bugs.
The second stands for any extension with a generator of its own, such as an augmentation in C. No reference leads to its state. The walk could only decline every
step that calls native code which is not on its list, and that would still miss the first, whose library is Python's own. In the third nothing changes within an attempt.

The last row is the replay's cost: it is the repeated step that counts a sample twice. A stop that can be declined is declined for that, in advance.
A false alarm names its cure and keeps the checkpoint, while a miss gives a wrong model. Deleting the replay would have saved about 250 lines.

## What was tried for the limits that stay

| limit | attempt | why it stays |
| --- | --- | --- |
| A script that names a clock gets only a warning. | Give the replay the first step's readings of the clock. Not built. | Time would run backwards for the script, and `from time import time` or native code would escape it. |
| Hooks give back as many values, but others. | Compare the numbers and strings after the trial load. Under Lightning that now declines. | Tensors and other objects are only counted, since a load may rightly convert them. A trial that could open files could change them. |

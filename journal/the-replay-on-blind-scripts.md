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

By the rule the replay should go. It has not been deleted yet: that changes when every stop parks,
and needs all of `tests/gate` and the recipes run again. The cases above then belong in the known issues.

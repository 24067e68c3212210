# Watching a trap for errors spoiled good stops

An independent test of [that fix](exit-0-hides-a-failed-trap.md) found these. 0.3 had none.

| how it showed | cause | fix |
| --- | --- | --- |
| `[ -x "$(command -v cp)" ] && cp ...` kept no checkpoint. | The copying tools were wrapped in functions, which have no path. | They are wrapped only if the trap on `ERR` has begun. |
| `cp log kept \|\| true` made every stop `unconfirmed`. | The wrapper noted any failure. | It no longer does. |
| So did `return $status` under `set -e`. | The 143 that the trap was given counted as its error. | It does not. A `wait` or `srun` that ends the trap still does. |

**Since then.** Half a copy by `cp ... && rm ...` was again shown as saved, and `command -v cp` still gave no path once the trap on `ERR` had begun.
Removing the wrappers failed, since bash will not run that trap again for a failed `cp`. So the tools are always wrapped, `command -v` and `type` look past the wrappers,
and a failed copy is noted only if one of its sources exists.

The tests are in `tests/agent/shim/test_harmless_errors_in_traps.py`.

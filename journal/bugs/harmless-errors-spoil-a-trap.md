# Watching a trap for errors spoiled good stops (partly open)

An independent test of [that fix](exit-0-hides-a-failed-trap.md) found these. 0.3 had none.

| how it showed | cause | fix |
| --- | --- | --- |
| `[ -x "$(command -v cp)" ] && cp ...` kept no checkpoint. | The copying tools were wrapped in functions, which have no path. | They are wrapped only if the trap on `ERR` has begun. |
| `cp log kept \|\| true` made every stop `unconfirmed`. | The wrapper noted any failure. | It no longer does. |
| So did `return $status` under `set -e`. | The 143 that the trap was given counted as its error. | It does not. A `wait` or `srun` that ends the trap still does. |

**The cost.** Half a copy by `cp ... && rm ...`, or in a script with no guard, is again shown as saved.

**Still open.** The wrappers were first removed outright. Tests with `trap 'exit 1' ERR` and `train & wait` then failed: that trap has
begun at the `wait`, and bash will not run it again for a failed `cp`. So there `command -v cp` still gives no path.
Nor does it in any trap for `srun`, `pkill` and the other commands that `set -e` passes over.

The tests are in `tests/agent/shim/test_harmless_errors_in_traps.py`.

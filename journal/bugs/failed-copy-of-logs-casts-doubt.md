# A failed copy of something else makes a good stop `unconfirmed`

**How it showed.** A trap copied its checkpoint, and then ran `tar czf logs.tgz wandb || true` with no such folder. `cp --reflink=always ... || cp ...`, which 0.3 showed as saved, is doubted too.
An independent test of this round's fixes found it.

**The cause.** [Half a copy](exit-0-hides-a-failed-trap.md) is known only by a copying tool's failure, however the trap takes that.

**Still open.** No cure was tried: to the shim, `cp a b kept || true` looks the same whichever file matters. The rule stays, since without it half a checkpoint is shown as saved.
Here nothing is lost, but the planner spares that recipe.

**The test.** `test_a_failed_copy_of_something_else_casts_no_doubt` in `tests/agent/shim/test_harmless_errors_in_traps.py` is expected to fail.

# A script went on when its trap failed before its `exit`

A review stopped `trap 'cp -r run /shared && exit' TERM; train && publish`, with a copy that failed. The trap returned, and
the script published half a model.

The shim lets a trap run only if it ends the shell, but it split the trap's text at `&&` and looked only at the last piece. It
also split inside brackets and quotes. So it was as wrong about `a && { b; exit; }`, `a || { b; exit; }`, `(a; exit 1)` and
`leave | tee log`.

The text is now split only where one command follows another whatever became of it, and the last must end the shell itself.
Any other trap is not run, and for `&& exit` a line in the job's errors says so, unless those go straight to a file. The cost:
such a trap no longer copies a sound save. If the job names the copy as its checkpoint the stop is shown as failed, and the job
repeats the work since its last copy. That can be done again, and a published half cannot be taken back. A trap that is itself
the save is still run at once. To run the trap and watch it was tried earlier: the shell outran the watcher in 5 of 100 tries.
A tracer would not be outrun, but would see no failure of a builtin, as in `cd run && cp a b && exit`.
One that reads bash's own state does, and [such a trap is now run there](trap-not-run.md).

Tests: `test_a_script_does_not_go_on_though_its_trap_fails_before_its_exit` in `tests/agent/shim/test_wrappers.py`, and
`tests/agent/shim/test_traps.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_script_does_not_go_on_though_its_trap_fails_before_its_exit`.

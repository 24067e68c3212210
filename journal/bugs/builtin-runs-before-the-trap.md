# A builtin writes what a stopped trainer printed

**How it showed.** In bash with a trap on `TERM`, `echo "$(train)" >published` wrote its file after a stop or a cancellation, with
what the unfinished trainer had printed. An independent tester of the clients found it.

**The cause.** Bash finishes the command that it is expanding before it runs a trap. Until then the shim's tracer kills what the shell
starts, but lets its own calls through, and a builtin with a redirection starts nothing. `out=$(train); echo "$out" >published` is safe.

**Open.** The tracer would have to refuse opens and writes while the trap is due, though bash needs some to reach it. Or the trap could be
left out, which loses the copies that such traps make. It was found after the code was frozen for the release, so neither was tried.

**The test.** `tests/agent/shim/test_trap_watch.py`: `test_no_builtin_writes_what_a_stopped_trainer_printed`. Two cases are expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.

# Bash spun after an error in a trap

**How it showed.** A script had `set -e`, a trap on `ERR`, and `train & wait $!`. Any error in its last traps made bash spin until the save limit.
After one in the trap on `TERM`, that on `EXIT` never copied the checkpoint. An independent test of the fixes found it. 0.3 kept the copy.

**The cause.** Those traps run by `eval` in a function, while the trap on `ERR` is under way. If `set -e` ends bash 5.2 there, it says
`pe_dispose: frame not found` and loops. Four lines show that without Hocket.

**The fix.** That function is itself called by `eval`. This was found by trial: 12 of 12 small scripts spun without it, and none of 18 with it.

**What failed.** Leaving out `set -e` there let a trap go on past an error, and delete its checkpoint.

**The test.** `test_a_trap_may_fail_after_the_trap_on_err_has_begun` in `tests/agent/shim/test_failing_traps.py`.

# A trap went on after a subshell's error, and deleted the save

**How it showed.** Under `set -e`, `if kill -0 $p; then ...; fi; (cd run && cp ...); rm -rf scratch` ran its `rm` though `cd` had failed. 0.3 stopped there.
An independent test of this round's fixes found it.

**The cause.** After a tested command misses the trainer, `set -e` is [off until the next command](../errors-in-last-traps.md), and bash gives no notice before a `( ... )`.
The subshell noted its own errors, but one in the middle of an `&&` list is none to it.

**The fix.** That subshell also notes that it exits with an error. This ends the trap at its next `rm`, or `mv` that replaces a file. Other commands still run.

**A failed try.** A trap on `RETURN` turned `set -e` off only when a function returned the miss. Bash put that trap back after its removal, in place of the script's own.

**The cost.** The subshell cannot tell that it is tested. So in that one place a failed `( ... ) || true` ends the trap at an `rm` too, unlike in 0.3. That destroys nothing.

**The tests.** `test_a_real_error_still_spares_the_save` in `tests/agent/shim/test_failing_traps.py`. `test_but_a_tested_subshell_s_error_costs_no_copy` is expected to fail.

# Under `set -e`, a function that passes the signal on ended its trap

**How it showed.** With `forward() { kill -0 $p && kill $p; }`, a trap on `TERM` of `forward; wait; cp ...` copied nothing.
An independent test of stops found it. 0.3 kept the copy.

**The cause.** That trap [keeps `set -e`](pkill-ends-a-trap-under-set-e.md). It runs after the trainer has left, so the function returns 1.

**The fix.** After such a miss, [the guards are off](../errors-in-last-traps.md) until the script's next command, so the function's status passes too.

**What failed.** A trap's first `kill -0` was made to succeed. `wait $p; if kill -0 $p; then exit 1; fi; cp ...` then lost its copy instead.

**The test.** `test_also_if_a_function_passes_the_signal_on` in `tests/agent/shim/test_harmless_errors_in_traps.py`.

# Under `set -e`, a function that passes the signal on ends its trap (open)

**How it shows.** With `forward() { kill -0 $p && kill $p; }`, a trap on `TERM` of `forward; wait; cp ...` copies nothing.
An independent test of stops found it. 0.3 kept the copy.

**The cause.** That trap [now keeps `set -e`](pkill-ends-a-trap-under-set-e.md). It runs after the trainer has left, so the function returns 1.

**What failed.** A trap's first `kill -0` was made to succeed. `wait $p; if kill -0 $p; then exit 1; fi; cp ...` then lost its copy instead.

**Why `set -e` stays.** Without it `cp ...; rm ...` deletes the only checkpoint after a failed copy. Here the save stays where the trainer wrote it.
Write `forward || true`.

**The test.** `test_also_if_a_function_passes_the_signal_on` in `tests/agent/shim/test_harmless_errors_in_traps.py`.

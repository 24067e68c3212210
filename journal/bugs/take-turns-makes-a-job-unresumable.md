# Taking turns made a job decline its stops

**How it showed.** An independent test of the frameworks used `TakeTurns` beside `SaveOnSignal`.

**The cause.** The checks counted Hocket's own hooks as state that a checkpoint lacks.

**The fix.** They are left out of the count.

**The test.** `test_only_the_script_s_hooks_are_state` in `tests/gate/test_harmless_library.py`.

# A gang outlived its limit and grace by 5 s when one of its servers was off

**How it showed.** A job with a limit of 8 s and a grace of 20 s was gone only after 33 s. An independent check of the promises
found it.

**The cause.** Since [an earlier fix](cancellation-publishes-half-a-model.md) a shim waits 5 s for its peers' word before it
warns a trainer with no wrapper.

**The fix.** At a time limit it waits 1 s, since every shim that is alive pauses its task then, unasked. A trainer under a script
still waits for as long as its grace, unless the silent shim [had vouched](silent-shim-costs-the-warning.md): that is [a known issue](../../docs/known-issues.md).

**The test.** `test_a_silent_server_puts_off_a_time_limit_by_a_second_at_most` in `tests/agent/shim/test_standstill.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_standstill.py`.

# A trainer that finished just as a stop began had that stop shown as `lost`

**How it showed.** No server had failed. The job ran again, and succeeded. The slow tests showed it once, before any release. That
this was the cause is inferred from the code.

**The cause.** The trainer left between the guard's last look and its lifting, and so could no longer be explained.

**The fix.** A stop that finds every trainer alive makes the guard forget them first.

**The test.** `tests/agent/shim/test_lifting_the_guard.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_lifting_the_guard.py`.

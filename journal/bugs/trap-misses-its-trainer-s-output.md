# A trap did not get what its trainer had printed

**How it showed.** `trap 'cp -r $out kept; exit' TERM; out=$(train)` made no copy after a stop. Our own test of that failed once, at a load above 100,
and was for a while allowed to fail.

**The cause.** The shell is held during the save, and cannot read. So that the trainer never waits for it, the shim emptied their pipe every 0.1 s
while the trainer lived. The test's trainer printed as it left, and mostly slipped between two looks. One that prints a second earlier lost its line every time.

**The fix.** The pipe is emptied only when it is full. The cost: a trainer that prints over 320 KB a second into `$(...)` during its save can
wait up to twice as long for that, by calculation. What fills the pipe is still dropped, as [the page on stops](../../docs/stops.md#who-gets-the-signal) now says.
And a trap on `EXIT` gets that output too. So one that publishes whatever `$(train)` printed now publishes half a model at every stop, where it did at some, as an
independent tester showed. That is a known issue of such traps. The fix was kept, since the old bug lost a sound script's save.

**The test** is `test_a_trap_keeps_the_save` in `tests/agent/shim/test_trap_watch.py`. Its case "named a while before" forces the order, and no case may fail any more.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.

# A promise and a longer limit that crossed

A running job's time limit was extended while a new latest start was on its way to the log. That was shown, and put off a moment later. The simulation's referee objected, since it had seen no extension after the promise.

**The first fix was wrong.** The log left out a new latest start from a planner that had not seen the last extension of any job. But it kept the same round's backfills, which that promise had allowed. The next promise counted those as running, and added the maximum delay again.
An independent test of the core so got a latest start in 21 hours in place of 12, by extending unrelated short jobs.

**Fix.** That second copy of the rule is deleted. A promise dates from the planner's decision, and the planner alone puts it off, if an extension that it had not seen makes it late. The referee now goes by what the planner had seen, with the same condition as for any other extension.

Dropping the round's starts too would let a stream of extensions stop all starts. Dropping only promises that an extension outlasts would leave the bug for long extensions.

**Test.** `test_a_promise_is_logged_though_an_extension_came_before_it`.

# A restore charged for a task that never began

**How it showed.** Jobs that the backup had in their prologs were charged about 4 s each, and had never run. An outside check once saw a restore raise a charge from 2.0 to 4.1 s, and its logs show the same cause. An independent test of restores found it.

**The cause.** A restore ends every standby, since the attempt may have begun. A task that no server then knew was charged from its placement.

**The fix.** A restored task with no known start and no record is charged nothing, and its job is shown as charged "at least". A late record still raises that. A first form also moved the task to the present, so its end no longer counted as forgotten, and its job failed where it must be held. A test of hooks caught that.

**The test.** `tests/scheduler/core/test_unproven_work_after_a_restore.py`.

# A wide array was cancelled in one entry

**Who found it.** A reading of the code, while cancellations were made to go in bulk.

**How it showed.** It was not seen in a run. One command stopped up to 10,000 running elements, and no replica answered meanwhile.

**The cause.** A command for an array reached all its elements at once, so that none could start in between.

**The fix.** That still holds for those that wait. If over 100 run, the array keeps a cursor, and the agenda stops them by index, under any leader.
The answer waits for the cursor, also that of a retry. So a confirmed cancellation has reached every element.

**What stays.** Before the answer, an element that fails may use a restart, and is then cancelled too. `--state running` still takes one entry.

**The tests.** `tests/scheduler/core/test_cancelling_a_wide_array.py`, and the test of an array's answer in `tests/scheduler/api/test_cancelling_in_bulk.py`.

# A step that counts in a file or a database ended with other weights

**How it showed.** An independent test of the known issues counted samples in SQLite, and printed the time.

**The cause.** The step after the checkpoint runs twice, and code that named a clock had no results compared.

**The fix.** If the recorded step reads a file and then changes it, the stop is declined before it parks. An independent test found that a log in JSON or SQLite declines too, with no notice. It cannot be told from state, so it still does, but the first steps are now watched, and the status names the cure. At a forced end the next attempt compares that step's results, clock or not. Otherwise a clock turns a difference into a warning. Objecting to every file that a training writes and reads was rejected, since it would mark the checkpoints of jobs with a cache. A library's hidden variable that only a later step uses still passes: nothing can be read that shows it.

**Why a clock still gets only a warning.** A step whose loss depends on the time is sound, and differs in its replay just as one with a hidden variable does. Watching for calls of the clock would not tell them apart, since most steps that log read it. Feeding the replay the recorded times would change what the script sees.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_clock_hides_no_database_that_the_step_counts_in`.

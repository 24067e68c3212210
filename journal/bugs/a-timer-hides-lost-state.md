# A step that counts in a file or a database ended with other weights

**How it showed.** An independent test of the known issues counted samples in SQLite, and printed the time.

**The cause.** The step after the checkpoint runs twice, and code that named a clock had no results compared.

**The fix.** A step that reads a file and then changes it is no longer taken twice. Declining the stop was tried first, and [declined every log in JSON or SQLite](a-log-declines-every-stop.md). If such a step was recorded all the same, the next attempt compares its results, clock or not. Otherwise a clock turns a difference into a warning. Objecting to every file that a training writes and reads was rejected, since it would mark the checkpoints of jobs with a cache. A library's hidden variable that only a later step uses still passes: nothing can be read that shows it.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_clock_hides_no_database_that_the_step_counts_in`.

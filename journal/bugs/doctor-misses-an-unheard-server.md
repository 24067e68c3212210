# `doctor` found nothing wrong while every release was blocked

**How it showed.** After a restore, an agent called from a server that the backup lacked. An independent tester of the operator's
tools found it.

**The cause.** Such a server is in none of the counts that `doctor` reads.

**The fix.** The cluster's view names it (`unheard_server`, which is new), or any other that has not reported since the restore,
and `doctor` warns of it. That is a problem if any job is held.

**The test.** `test_it_names_a_server_that_holds_everything_up_since_a_restore` in `tests/cli/test_doctor.py`.

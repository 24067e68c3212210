# The same submission was refused for its key

**How it showed.** A second try was refused once its script had another launcher, or the environment had `PET_LOCAL_ADDR`. An independent test of the clients found it.

**The cause.** The client writes such guesses into the spec, and they were compared.

**The fix.** They are left out of the comparison. A script that gains or loses its only launcher is still another job, since it gets other processes.

**The test.** `tests/scheduler/core/test_keys_and_guesses.py`.

# A dead rack waited for a person once its job had crashed

**How it showed.** An independent test of the servers cut a rack off, and the job's other ranks gave up.

**The cause.** Only a stall showed that a job was lost, and a task that is gone reports none.

**The fix.** A job that was stopped counts too, once it is gone from every server that is heard and its grace and time to save are over.

**The test.** `test_a_rack_is_switched_off_once_its_job_has_crashed_everywhere_else` in `tests/scheduler/agents/test_needless_fences.py`.

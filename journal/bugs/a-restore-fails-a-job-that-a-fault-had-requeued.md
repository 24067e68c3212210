# A restore failed for good a job that a hardware fault had requeued

**Found by** an independent test of the fix that lets restored jobs end by the ordinary rules. That fix caused it, and 0.5 held such jobs.

**Cause.** A server keeps a task's bare exit. Whether a failed health check, a fence or a cut excused it was known only to the forgotten log.

**Fix.** The agent keeps the exit as it reported it, with the health check's word. And a failure in the forgotten time is not final for a job that may run again, if no log is known to have heard it (`doubts.is_end_unknown`).

Two wider rules were tried: holding every such job, and then those that are stoppable or have several servers. Both brought back as held jobs that had failed for good, which the tests of restores showed.

**What stays.** A crash that only the forgotten log could blame on a cut or a bad link is final. Ends that 0.5's agents kept lack the health check's word.

**Test.** `test_a_forgotten_failure_is_final_only_if_no_fault_could_excuse_it` in `tests/scheduler/core/test_late_tickets.py`, and `test_a_kept_end_has_the_health_check_s_word` in `tests/agent/checks/test_health.py`.

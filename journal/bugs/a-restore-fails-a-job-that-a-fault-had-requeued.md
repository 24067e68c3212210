# A restore failed for good a job that a hardware fault had requeued

**Found by** an independent test of the fix that lets restored jobs end by the ordinary rules. That fix caused it, and 0.5 held such jobs.

**Cause.** A server keeps a task's bare exit. Whether a failed health check, a fence or a cut excused it was known only to the forgotten log.

**Fix.** The agent keeps the exit as it reported it, with the health check's word. And a failure in the forgotten time is not final for a job that may run again, if no log is known to have heard it, the job had several servers, or it is stoppable (`doubts.is_end_unknown`).

A first try held every such job. That brought back as held a borrower that had failed for good, which the test of the runbook's restore showed.

**Cost.** Such a job that is stoppable or has several servers, and that really failed before the restore comes back held, as in 0.5. Ends that 0.5's agents kept lack the health check's word.

**Test.** `test_a_forgotten_failure_is_final_only_if_no_fault_could_excuse_it` in `tests/scheduler/core/test_late_tickets.py`, and `test_a_kept_end_has_the_health_check_s_word` in `tests/agent/checks/test_health.py`.

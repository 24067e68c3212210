# A restore failed for good a job that a hardware fault had requeued

**Found by** an independent test of the fix that lets restored jobs end by the ordinary rules. That fix caused it, and 0.5 held such jobs.

**Cause.** A server keeps a task's bare exit. Whether a failed health check, a fence or a cut excused it was known only to the forgotten log.

**Fix.** A failure in the forgotten time is not final for a job that may run again after a fault. It is held (`doubts.is_end_unknown`).
Keeping the health check's word with the exit would have mended one of those three causes, and not for ends that 0.5 kept.

**Cost.** Such a job that really failed before the restore comes back held, as in 0.5.

**Test.** `test_a_forgotten_failure_is_final_only_if_no_fault_could_excuse_it` in `tests/scheduler/core/test_late_tickets.py`.

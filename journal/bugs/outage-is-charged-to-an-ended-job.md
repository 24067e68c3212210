# A job that ends early in an outage is charged for all of it (open)

**How it shows.** A job ran for 4 s, while two of three replicas were paused for 40, and was charged for over 40. An independent test of the running system found it.

**The cause.** The uptime counts an outage that the next leader lived through, and an attempt is charged until its exit is heard.

**No fix was built.** Taking the time off when the exit comes would let usage fall, which the fault tests forbid. Leaving every outage out of
the uptime would avoid that, since agents' ages then add what ran. But latest starts, backoffs and silences all go by the uptime.

**The test.** `test_a_job_does_not_pay_for_an_outage_after_its_end` in `tests/scheduler/core/test_tenants_outages_and_restores.py`.

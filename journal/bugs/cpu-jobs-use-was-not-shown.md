# A CPU job's use was not shown beside GPUs

**How it showed.** An independent test of the servers, on made-up GPUs.

**The cause.** The meter took the job's seat for an accelerator, and the replica dropped the report as impossible.

**The fix.** The meter leaves seats out.

**The test.** `test_a_cpu_job_s_seat_is_no_accelerator` in `tests/agent/test_records_and_settings.py`.

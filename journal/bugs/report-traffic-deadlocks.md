# `report_traffic` hung beside a thread that waited on the store

**How it showed.** An independent test of timing saw the first backward pass stand still.

**The cause.** A `TCPStore` connection serves one call at a time, and the library used the job's.

**The fix.** It clones the store, which opens a connection of its own.

**The test.** `tests/gate/test_harmless_library.py`, `test_reporting_traffic_waits_for_no_thread_of_the_job_s`.

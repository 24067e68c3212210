# No test checked the key of the steps' port

**How it showed.** A review found that every test passed if the port stopped checking keys.

**The cause.** The test of attacks on steps had moved to a Unix socket.

**The fix.** A new test connects to the TCP port with no key, another job's, and the job's own.

**The test.** `test_only_a_job_s_own_key_opens_its_port`, in `tests/agent/shim/test_step_port.py`.

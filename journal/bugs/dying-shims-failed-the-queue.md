# A server whose shims could not load failed the whole queue

**How it showed.** An independent test of the servers removed a folder of Python's library under a running agent. Twenty queued jobs failed
unstarted, and the server stayed `up`.

**The cause.** The agent took the closing of a dead shim's bell for a start, and then reported the task as lost.

**The fix.** A shim that dies with no entry in the launch table has begun nothing. Its launch is put off, and the server says why it takes
no jobs.

**The test.** `test_a_job_waits_while_shims_cannot_load` in `tests/agent/test_sound_jobs.py`.

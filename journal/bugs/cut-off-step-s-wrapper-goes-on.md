# A step's wrapper went on while its server was cut off

**How it showed.** A job with `srun bash -c 'train; publish'` was cancelled. The trainer on a cut-off server failed for want of its peers, and its shell published.
An independent test of stops found it, also in 0.3.

**The cause.** `Survey.waiting_shells` leaves out a shell that has a pipe to read, since a trainer may be writing to it. A step's input is always a pipe.

**The fix.** Only pipes that the job's own processes write count.

**The tests.** `test_a_step_s_wrapper_is_paused_too` and `test_so_it_does_not_publish_for_a_cancelled_job` in `tests/end_to_end/test_silent_peers.py`.

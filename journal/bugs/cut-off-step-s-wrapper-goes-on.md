# A step's wrapper goes on while its server is cut off (open)

**How it shows.** A job with `srun bash -c 'train; publish'` is cancelled. The trainer on a cut-off server fails for want of its peers, and its shell publishes.
An independent test of stops found it, also in 0.3.

**The cause.** `Survey.waiting_shells` leaves out a shell that has a pipe to read, since a trainer may be writing to it. A step's input is always a pipe.

**No fix was tried.** One might count only the pipes that the job's own processes write. All that thaws a paused script would then need testing for steps.
Write `train && publish`.

**The test.** `test_a_step_s_wrapper_is_paused_too` in `tests/end_to_end/test_silent_peers.py`.

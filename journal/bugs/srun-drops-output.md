# srun dropped output on a pipe that did not block

**How it showed.** Beside node, which makes its output non-blocking, `srun` lost 2% of its tasks' lines in silence. An
independent tester of the clients found it.

**The cause.** It took a full pipe for a full disk. Likewise one of its own messages could end the step, and an empty pipe
ended the passing of input without closing it.

**The fix.** It waits until the pipe is ready, for output, messages and input. It costs nothing.

**The tests.** `test_srun_waits_for_a_full_pipe_that_does_not_block` and the one after it, in `tests/slurm/test_srun_streams.py`.

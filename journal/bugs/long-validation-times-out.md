# `save_if_asked` timed out before the job's own collectives would

**How it showed.** An independent test of stops had rank 0 validate alone for longer than PyTorch's default timeout.

**The cause.** The library's gloo group had that default, and not the job's timeout.

**The fix.** It takes the longer of the two.

**The test.** `tests/gate/test_pytorch_saving.py`, `test_asking_may_wait_as_long_as_the_job_s_own_collectives`.

# The lab left a process uncollected

**Found by** CI, once, at a load of about 140. A test of the fabric waited 600 s for a rank that had exited: its pidfd was ready, and its number still existed.

**Cause.** The reaper collected children in a Python handler of SIGCHLD, while it waited in `read`. Python runs no handler for a signal that comes just before that call
blocks. This is inferred from the traceback. A first guess, that the emulated job's low-water mark stalled a socket, was wrong: 360 bursts with random pauses all ended.

**Fix.** The reaper ignores SIGCHLD, so the kernel collects its children. They still start with every signal at its default.

**Test.** `test_it_collects_a_process_whose_end_runs_no_handler` in `tests/lab/test_reaper.py` blocks the signal, so that no handler can run.

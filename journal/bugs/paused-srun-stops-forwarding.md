# A paused srun passed on no more signals

**How it showed.** After SIGSTOP and SIGCONT, a script's `kill -USR1` to its `srun` never reached the trainer, which so
did not save.

**The cause.** Python's `signal.sigtimedwait` returns uninitialised memory as a signal when it is interrupted and its
time has run out meanwhile. The thread that forwards signals died of that, with the signals still blocked. The shim
trusted the same call.

**The fix.** Both now wait with `site/signal_wait.py`, which calls the C library and looks at what it returns. The other
uses of Python's call only pause, and disregard its result. It cost nothing.

**The test.** `tests/client/test_paused.py::test_a_pause_is_no_signal`, for the shim and for `srun`.

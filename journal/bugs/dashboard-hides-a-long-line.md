# The dashboard said that nothing was logged

**How it showed.** It did so after a progress bar of more than 32 KiB. An independent tester of the clients found it.

**The cause.** It dropped the first line of the log's end, as partial, and that was all of it.

**The fix.** It drops that line only if it is short.

**The test.** `tests/web/test_logs.py`.

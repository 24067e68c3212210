# `hocket logs --json` lost half a letter

**How it showed.** If an attempt's output ended within a letter, that was dropped, or shown in the next attempt. An independent test of the clients saw it.

**The cause.** One decoder served all attempts, and was never flushed.

**The fix.** It is flushed at the end of each.

**The test.** `tests/cli/test_log_pages.py`.

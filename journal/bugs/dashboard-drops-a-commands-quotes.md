# The dashboard showed a command without its quotes

**How it showed.** `sh -c 'a; b'` read as `sh -c a; b`. An independent test of the dashboard in Chromium found it.

**The cause.** The words were joined with spaces, and the browser folded white space.

**The fix.** They are quoted as by `hocket status`, and white space is kept.

**The test.** `test_a_command_is_shown_as_a_shell_would_take_it` in `tests/web/test_logs.py`.

# No exclusion or reservation could name a server with a colon in its name

**How it showed.** An independent review suspected it, and the state machine showed it.

**The cause.** A list of hosts allowed fewer letters, and shorter names, than a server's name may have.

**The fix.** It allows the same. `hocket init` had relied on that to refuse `host:port`, and now checks for itself.

**The test.** `test_any_server_can_be_excluded_and_reserved_by_its_name` in `tests/scheduler/core/test_true_answers.py`.

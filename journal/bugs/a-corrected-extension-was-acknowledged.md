# A corrected extension was acknowledged, and the job failed at its old limit

**How it showed.** In an independent test of the fix for unconfirmed extensions, an agent was away. An extension from 75 s to 2 h exited with 75, and then one to 1 h exited with 0.

**The cause.** The route told an extension by comparing with the log's limit, which that server had never had. It also looked only at a set's first part.

**The fix.** The attempt records whether its limit has only fallen since all its shims had it. Every other change is checked, so a retry and each part get the same answer.

**Its cost.** One field. A shorter limit also exits with 75 after a restore, or after an unconfirmed extension, while a server is away and the job may not run again.

**The tests.** `test_a_shorter_limit_is_no_safer_if_a_server_may_hold_a_still_shorter` in `tests/scheduler/core/test_extensions.py`, and `tests/end_to_end/test_extensions.py`.

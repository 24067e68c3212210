# A corrected extension was acknowledged, and the job failed at its old limit

**How it showed.** In an independent test of the fix for unconfirmed extensions, an agent was away. An extension from 75 s to 2 h exited with 75, and then one to 1 h exited with 0.

**The cause.** The route told an extension by comparing with the log's limit, which that server had never had. It also looked only at a set's first part.

**The fix.** Every change of the limit is checked, so a retry and each part get the same answer. A first fix spared limits that had only fallen, which took a field on the attempt and a rule for restores.

**Its cost.** A shorter limit also exits with 75, while a server is away and the job may not run again.

**The tests.** `test_a_shorter_limit_is_in_doubt_too_until_its_server_has_it` in `tests/scheduler/core/test_extensions.py`, and `tests/end_to_end/test_extensions.py`.

# The audit log lacked revocations

**How it showed.** A review of the known issues found that the changes which matter most were not in it.

**The cause.** `hocket revoke` writes a file, and calls no API.

**The fix.** The entry by which the log learns of a revocation notes it. No operator is named, since the file has none. `hocket issue` and `hocket store` still leave no line, but for a restore.

**The test.** `test_the_audit_log_has_each_revocation_once` in `tests/scheduler/core/test_restored_rules.py`.

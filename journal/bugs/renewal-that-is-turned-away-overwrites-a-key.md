# A renewal with void credentials overwrote a rotated key

**How it showed.** With the operator's credentials revoked, `hocket issue replica --out` exported the site folder's old key as `tokens.key`, and said nothing. An independent test of restores found it.

**The cause.** Any failure to ask the replicas was taken for "no other key".

**The fix.** If the caller's credentials are lacking or void, keys are exported under names that overwrite none. Any failure to ask is printed.

**Its limit.** If no replica serves, or TLS fails, `tokens.key` is still exported, since a new replica needs it to bring back a quorum.

**The test.** `tests/site/test_rotated_keys.py`.

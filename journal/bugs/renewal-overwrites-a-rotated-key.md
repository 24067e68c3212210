# A renewal of credentials overwrites a key that was rotated only on the replicas

**How it showed.** Waiting jobs were then held for good, since their key was nowhere on the site. An independent test of the operator's tools found it.

**The cause.** The runbook rotated the key on the replicas, and a renewal copies the site folder's over it.

**The fix.** **Still open.** The runbook now rotates in the site folder, which is safe. A replica cannot keep its own copy under another name, since its unit makes `/etc` read-only, and a copy in its data folder would lie beside what it seals. A real mend names each key's file after the key.

**The test.** `tests/site/test_rotated_keys.py` has the safe way, and the bug as an expected failure.

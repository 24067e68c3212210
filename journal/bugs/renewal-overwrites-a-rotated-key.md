# A renewal of credentials overwrote a key that was rotated only on the replicas

**How it showed.** Waiting jobs were then held for good, since their key was nowhere on the site. An independent test of the operator's tools found it.

**The cause.** The runbook rotated the key on the replicas, and a renewal copies the site folder's over it.

**What was weighed.** A replica cannot keep its own copy under another name, since its unit makes `/etc` read-only, and a copy in its data folder would lie beside what it seals. Sealing the new key with the old one in the log would undo the rotation. Exporting no `tokens.key` at all would break every site's own scripts for a first installation.

**The fix.** The runbook rotates in the site folder. `hocket issue replica` asks the leader for the names of its keys. If the folder lacks one, its files are named after their keys, and so overwrite nothing. `hocket doctor` reports the difference as a problem.

**What is left.** While the store is down nobody can be asked, and a first installation looks the same.

**The test.** `tests/site/test_rotated_keys.py`, with what is left as an expected failure.

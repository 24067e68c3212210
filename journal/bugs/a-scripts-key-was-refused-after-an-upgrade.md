# A script's key was refused after the upgrade from 0.4

**Found by** an independent test of the operator's tools.

**Cause.** A key's job is compared with the variables that the client derives, and 0.5 added two.

**Fix.** Those two are left out of the comparison. That mends the instance and not its kind: the next new variable would do the same. A digest of what the user gave would end it, and was not tried.

**Test.** `tests/scheduler/core/test_keys_across_releases.py`.

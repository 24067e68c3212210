# `doctor` asked to renew a revoked user's credentials

**How it showed.** Once those had expired it exited with 1 for good, and warned of no other expiry. An independent test of the operator's
tools found it.

**The cause.** It named only the file that ends first.

**The fix.** It passes over what is revoked, and names the first that has expired and the next that will.

**The test.** `tests/cli/test_doctor_expiry.py`.

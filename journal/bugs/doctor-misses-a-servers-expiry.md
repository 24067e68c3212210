# `doctor` missed the expiry of credentials that were renewed but not copied

**How it showed.** It said 730 days on a server's last. An independent test of the operator's tools found it.

**The cause.** It read only its own folder.

**The fix.** It also judges what agents report of their own. Replicas and relays do not report theirs, so `doctor` must run on those
machines.

**The test.** `tests/cli/test_doctor_expiry.py`.

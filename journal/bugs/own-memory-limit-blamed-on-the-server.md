# A job at its own memory limit was told that its server had run out

**How it showed.** Four tests in `tests/agent/executor/test_limits.py` failed on Linux 6.18, with the memory controller of cgroups version 1.

**The cause.** The shim asked `memory*.failcnt` whether the job had reached its limit. The limit on memory and swap together is met first, and that
kernel no longer counts its failures.

**The fix.** A peak of memory and swap within eight pages of the limit counts too.

**The test.** `test_a_limit_is_seen_to_be_reached_where_no_failure_is_counted` in `tests/agent/shim/test_outcome.py` shows it on any kernel.

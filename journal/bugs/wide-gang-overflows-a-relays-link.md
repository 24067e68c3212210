# A wide gang's environment could overflow a relay's link

**How it showed.** A review found it by reading. A test then showed that a large spec crossed the link once for each server. With 8,000 servers behind a relay and 100 KB
of environment that is 800 MB, and a link is closed at 160 MiB unsent. No site of that size was run.

**The cause.** Only lists of peers were shared among a relay's agents.

**The fix.** Large specs are kept at both ends in the same way, and cross once.

**The test.** `test_a_gang_s_environment_crosses_to_the_relay_once` in `tests/relay/test_relaying.py`.

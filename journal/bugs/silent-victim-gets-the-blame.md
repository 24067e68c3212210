# A rank that fails for want of a peer can get the blame (open)

**How it shows.** It is named as the first to fail. It was among the known issues.

**The cause.** Such a rank is known by what it prints, and this one does not say why it failed.

**The fix.** None was built. If silent failures were taken for victims, a rank that crashes in silence would never be named.

**The test.** `test_it_is_known_by_having_no_error_of_its_own` in `tests/agent/shim/test_blame.py` is expected to fail.

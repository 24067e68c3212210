# `why` advised a release that is refused

**How it showed.** For an element of a held array it named only the element. An independent test of the clients found it.

**The cause.** An element is shown with its array's holds.

**The fix.** It names the array's release too.

**The test.** `test_why_advises_the_release_that_ends_an_element_s_hold` in `tests/cli/test_nothing_ignored.py`.

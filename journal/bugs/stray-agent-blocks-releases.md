# An agent with a mistyped number blocked releases for good

**How it showed.** From reading, in an independent test of the operator's tools. On a site that was ever restored, a call from an unknown number is awaited until that many servers have been added.

**The cause.** Nothing else took a number off that list.

**The fix.** `hocket server remove` takes such a number. It leaves the usual mark of a removal, so further calls from there hold up nothing.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.

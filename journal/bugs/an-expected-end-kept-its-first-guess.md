# An expected end kept its first guess

**Found by:** an independent test of stops.

**How it showed:** A job that was not stoppable showed 5,900 s left for 212 s, long after its trainer had corrected that.

**Cause:** The shim holds news back for a minute after the last, and counted on being woken. Nothing wakes that of an unstoppable job.

**Fix:** Passing on news sets a timer, which wakes the shim when the next may go. That covers the news of saves too.

**Cost:** One wake-up for each report.

**Test:** `tests/agent/shim/test_held_back_news.py`.

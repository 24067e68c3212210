# A part of a failed set could be released alone

**How it showed.** A part's server was fenced after a restore. The other part came back as ended by that part's failure. A release ran the held one again, with no peer. An independent test of restores found it.

**The cause.** A part that its set had ended was taken for one that had merely left, so the rest counted as a whole set.

**The fix.** Such an end does not shrink the set of a part that a restore holds. A first form looked at the finished part in the release, and failed once that was in the history.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.

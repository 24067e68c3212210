# A process's id beside a lock comes back as the last attempt's (open)

**How it showed.** A Lightning callback kept a count, a lock and its process's id in one dictionary, and saved only the count. After a resume the id was the last attempt's.
An independent test of the fixes found it on a real site, where 0.3 was right.

**The cause.** The id makes the dictionary differ between ranks, so all its plain values are put back. Before [one matching](../one-matching-for-ranks.md), one with a lock was left alone.

**No fix was tried.** An attribute that neither training nor the load has changed is each attempt's own. That rule could apply to each key.

**The test.** The case "a count, beside a lock and the attempt's own pid" in `tests/gate/test_unseen_state.py`.

# Outlines missed cyclic state, and broke earlier checkpoints

**How it showed.** An independent test of the fixes saved dictionaries with links to their parents, and every rank got the first's. A checkpoint from before [outlines](ranks-get-the-first-ranks-objects.md) raised a `TypeError`.

**The cause.** The checksum pickles without a memo, which fails on a cycle. The entries of a checkpoint had changed their shape.

**The fix.** A cyclic value is summed with the memo. Bare pickles were read too, until [one matching](../one-matching-for-ranks.md) changed the entries again. No release wrote them.

**The test.** `tests/gate/test_by_rank.py`, the case "cyclic".

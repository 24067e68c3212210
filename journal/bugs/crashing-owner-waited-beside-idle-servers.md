# An owner that kept crashing waited beside idle servers

**Found by** a simulation of owners and borrowers, as an expected failure.

**How it showed.** A job with a range crashed twice, and so could evict nobody for a while. The planner went on choosing its full size, on one lent server among seven idle ones. The validator put it off every 15 s.

**Cause.** Only the validator knew of the pause.

**Fix.** The request has `spares_until_s`, which is derived and not stored. Until then `lending/recall.py` bars the servers on which borrowers leave the job too few slots. It does so only if the job could run without them, and the validator's check stays for the rest.

**Failed.** Barring them always took a job that needs them out of the queue. It could then not become first, and get the promise that ends its pause. `test_crashing_sets.py` caught that.

**The referee.** Seed 6012 then failed with "waits beside room". The referee of idle room took lent servers as free for a paused owner, and had excused it only because the validator kept putting it off. It now takes them as busy, so a paused owner must use any room that is really idle.

**Cost.** None was measured.

**Test.** `test_an_owner_that_keeps_crashing_starts_smaller_on_idle_servers`.

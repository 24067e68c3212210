# A handler that stays leaves a second to copy

**Found by** a review of the rule for failed saves. A rank that awaited a crashed peer used the whole grace, and a plain `cp` was then cut short.

**Cause.** Only a trainer with the library says whether it has begun a save, so only it gives up the last third of its time.

**Tried, and undone.** Commit 0101c6df ended, after two thirds of the time, the handlers that had not touched the command's paths. An independent test of that fix lost three sound saves, which all fitted their grace and which 0.5 keeps:

- Rank 0 saved, and a rank on another server waited for it at a barrier. That server's paths were untouched, so its rank was killed, and rank 0's barrier raised.
- A handler wrote `last.pt.new` and renamed it, as the manual asks. The command named only `last.pt`, so the handler was killed in the middle of its save.
- A handler saved straight to the shared disk, and the command copied only metrics.

Untouched paths do not show that no save is under way. Asking every server, and looking for open files, would still miss a handler that is gathering its state in memory. More time past the grace was not chosen, since an owner waits for a borrower.

**Still open.** The manual's command leaves the old checkpoint whole if it is cut short.

**Tests.** `tests/agent/shim/test_grace_of_handlers.py`, on simulated time: one for the sound handler, and an expected failure for the one that stays.

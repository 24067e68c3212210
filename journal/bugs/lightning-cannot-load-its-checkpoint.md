# Lightning could not load what a stop had saved

**How it showed.** An independent test of the frameworks used NumPy in a schedule of rates.

**The cause.** PyTorch loads only plain values by default.

**The fix.** The callback's own path is loaded whole, unless `fit` says otherwise. What `keep` saves there was unpickled already.

**The test.** `tests/gate/test_exact_resumes.py`, `test_lightning_loads_a_rate_that_came_from_numpy`.

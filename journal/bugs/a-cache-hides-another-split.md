# A cache that is not yet full hides another split (open)

**How it shows.** An independent test of the fixes suspected it. A dataset draws each row and then caches it on disk. Stopped before that cache is full, it resumes on other rows without a word.

**The cause.** [Such rows cannot be sampled](a-cache-keeps-the-checks-draws.md), so neither they nor the replayed batch are compared.

**What was tried.** Comparing the batch all the same caught the other split. But it also failed a sound job that adds noise to its cached rows: the recorded step fills the cache, so the replay makes other draws. It was undone. A split with no seed by `random_split` or NumPy is still declined.

**The test.** `test_a_cache_that_is_not_yet_full_hides_no_other_split` in `tests/gate/test_unseen_state.py` is expected to fail.

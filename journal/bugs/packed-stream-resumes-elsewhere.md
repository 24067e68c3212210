# A stream that ends before its length resumed at the wrong place

**How it showed.** An independent test of the frameworks saw 45 steps for 40.

**The cause.** The Trainer finds its epoch by dividing by the length.

**The fix.** An epoch that runs out early counts as cut short, so the callback's own count is used.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_stream_that_ends_before_its_length_finds_its_place`.

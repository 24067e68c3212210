# Open: a replica that is told to stop may run on

**How it showed.** `test_each_file_is_damaged_in_each_way[behind]`, in `tests/store/test_damage.py`, timed out once, at a load of about 200.
It usually takes 40 s. Its last case had started the store, and all three members then ran for 160 s, which is longer than any wait of that test but one.

**The cause** is inferred, and was not seen. That one wait is for `open_store` to close. It cancels its supervisor once, and waits without limit.
So the supervisor seems to have lost the cancellation, perhaps in a request that timed out at the same moment.

**What was tried.** No fix yet. `open_store` should cancel until the supervisor has ended, and the place that loses it should be found.

**The test.** `tests/store/test_closing.py` forces the loss, and is expected to fail.

# A large list of objects outlasted the save limit

**How it showed.** An independent test of the fixes saved 200,000 dataclasses in `on_save_checkpoint`, and the stop was declined after 60 s.

**The cause.** [Each attribute of each object](ranks-get-the-first-ranks-objects.md) was pickled apart, by a class that was made for it.

**The fix.** Over 1,000 objects that are saved whole are one value, and there is one class.

**The test.** `tests/gate/test_by_rank.py`, the case "many", which checks the result and not the time.

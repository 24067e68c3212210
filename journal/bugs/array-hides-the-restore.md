# A held array hid a restore's hold

**How it showed.** The outside check, and then an independent test, restored a backup in which an array was held. Only its user's hold was shown, so an operator's release ran every element twice.

**The cause.** The elements carry a restore's hold, and an array's summary showed only its own.

**The fix.** The summary, from which `status`, `jobs` and `why` follow, asks the function that the release asks, and names both holds.

**The test.** `tests/scheduler/api/test_restored_arrays.py`.

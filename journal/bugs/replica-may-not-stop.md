# A replica that was told to stop could run on

**How it showed.** `test_each_file_is_damaged_in_each_way[behind]`, in `tests/store/test_damage.py`, timed out once,
at a load of about 200. All three members ran on for 160 s while `open_store` waited for its supervisor to end.

**The cause.** A request to the store that was cancelled in the same turn of the loop in which it timed out ended with
a timeout, and its caller went on. aiohttp enters its timer for `total` twice, and each takes back one cancellation. A
starved or paused process makes that turn long. The supervisor makes such requests, and so does the rest of a replica.
That this is what hung the test is inferred: the loss was forced, and the hang was not seen again.

**The fix.** Every deadline of a request is now `asyncio.timeout`. And `open_store` cancels its supervisor until it
has ended, since an error in a `finally` can also take a cancellation's place. It costs nothing.

**The test.** `tests/store/test_closing.py`, both tests.

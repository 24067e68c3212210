# A cache on disk kept the check's random draws

**How it showed.** An independent test of the frameworks found it by reading. A dataset that caches its augmented rows ended with other weights after a stop that was called off.

**The cause.** The fork that samples rows has a seed of its own, and shares the disk.

**The fix.** There a row that draws and then opens a file to write fails to load. That dataset is then not compared, until its cache is full. Refusing all writes would also give up on caches that draw nothing. A write by native code is not seen.

**The test.** `tests/gate/test_odd_saves.py`, `test_the_rows_that_a_check_draws_get_into_no_cache`.

# A stop spoilt a compressed file

**How it showed.** An independent test of the known issues appended results to a gzip file. After a stop it could not be read.

**The cause.** A parked trainer only flushed, and such a format needs its end.

**The fix.** The shim tells trainers when the stop can no longer be called off, and waits while those that have archives close them. Declining would not have helped at a time limit. The formats are a list, so another library's writer is still only flushed. Parquet and HDF5 are on it, but have no test. `wave` was added later.

**No list can be whole.** An unknown writer's ending is written by a `close` or a `finally` of the script's, and nothing tells that from one that publishes half a model. `tests/gate/test_unlisted_writers.py` has both cases.

**The test.** `tests/agent/shim/test_whole_saves.py`, `test_a_parked_trainer_closes_its_archives_before_it_is_killed`.

**What that broke.** At first archives that a thread was only reading were closed too, as an independent test found. They stay open:
`test_an_archive_that_is_only_read_is_left_open` in `tests/gate/test_what_a_save_needs.py`.

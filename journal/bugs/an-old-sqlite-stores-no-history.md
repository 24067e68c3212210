# An SQLite before 3.35 stored no history

An independent test with other releases of what Hocket needs found it. Three upserts named no target. They do now, and a replica refuses to
start, by name, under an SQLite without upserts or JSON.

`tests/scheduler/history/test_coming_back.py`: `test_every_upsert_names_its_target` and
`test_an_sqlite_that_is_too_old_is_named_at_the_start`.

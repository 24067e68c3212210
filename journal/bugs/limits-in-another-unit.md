# A CSV log's limits in minutes were imported as seconds

An independent test with odd input found it. A column with no unit is read as seconds, and nothing compared limits with durations.
Now such a log is refused, and asked for its units, if over a quarter of its jobs ran for twice their limit. Limits in too small a unit still pass.

`tests/sim/test_import.py`: `test_limits_that_cannot_be_seconds_need_a_unit`.

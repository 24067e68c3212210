# Usage before the oldest reading was put before any date

An independent test of the operator's tools found it. On a site that was upgraded from 0.2, `usage --until 2020-01-01` had all earlier
usage, since the oldest reading stood for any earlier date.

That is right only if the reading is zero. Otherwise the date is now refused, and the answer names the first that is known. 0.2 kept only
totals, so there is no right figure to give.

`tests/scheduler/history/test_in_the_state.py`: `test_usage_from_before_the_oldest_reading_is_given_no_date`.

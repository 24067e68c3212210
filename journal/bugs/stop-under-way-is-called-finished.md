# In the API, a stop that is under way has the outcome `finished` (open)

Only its `took_s`, which is null, tells it from one that is over. The commands and the dashboard go by that. It was among the known issues.

Every other answer breaks programs of 0.3, so none was built:

| answer | what breaks |
| --- | --- |
| A new word, or null | Its client [refuses the whole status](old-wait-fails-at-a-new-word.md), so `hocket wait` fails at every stop. |
| Another of the eight words | Each is as false, and a program that waits for an outcome would act on it. |
| No such field | Its client still reads `finished`, and a program that indexes the JSON fails during a stop. |

**The test.** `test_a_stop_that_is_under_way_is_not_called_finished` in `tests/scheduler/core/test_stops.py`.

# An outage moved a stop's date

The check of a record of clients' requests saw stops dated up to 11 s late. The date was worked out from an uptime, which stands still while
all replicas are down. An attempt now records the date itself.

`tests/scheduler/core/test_true_answers.py`: `test_a_stop_keeps_its_date_through_an_outage`.

# A rolling outage switched servers off one by one

Agents died one after another within a minute. With `most_at_once = 2`, four sound servers were switched off with
their jobs.

The limit counted only silent servers. One that has been switched off is fenced, so each fence made room for the next.

Fenced servers now count too, by the time at which they fell silent. So the third of three servers that really die
within two minutes is left to an operator, as the page always said.

`tests/scheduler/core/test_power_orders.py`: `test_those_that_were_switched_off_still_count_as_having_fallen_silent`.

# A script that requeued itself at its limit ran again without its components

An independent test of the clients found it. The later component had failed for good at its own limit, before the script's wish was heard.

Now it frees its servers and is held. It is queued if the script is, and fails as out of time, dated by its own end, once the script has finished. The cost is that it is shown as pending meanwhile. A restored component still fails at once, since a restored script cannot requeue.

`tests/scheduler/core/test_ends_of_sets.py`: `test_a_part_that_ran_out_of_time_returns_with_its_script`.

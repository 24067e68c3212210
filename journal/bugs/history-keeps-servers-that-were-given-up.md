# A job's history said that it kept servers which it had given up

The check of a record of clients' requests found it. Only a room that expired left an event, and one that the planner took away did not. Now both do.

`tests/scheduler/core/test_true_answers.py`: `test_a_history_says_that_kept_servers_were_given_up`.

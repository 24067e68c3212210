# A stranger's borrower ended a CPU job in its own reservation

An independent test of rights found it. A borrower may use a reservation's idle servers, and the planner of trainings counted only slots as busy. The borrower then took the CPU job's cores, and kept it out, since a CPU job evicted nobody.

The planner of CPU jobs now names the servers on which a reservation's job could be ended, and those are not lent. The validator refuses such a start too. A reservation's CPU job that lacks room evicts as few borrowers as it must, unless it is a part of a set that waits in several queues. The cost: such a server is not lent even where the borrower would have left enough cores.

`tests/scheduler/queueing/test_loans_that_cost_nothing.py`: `test_a_borrower_waits_for_the_cpu_job_of_a_reservation`, `test_the_cpu_job_of_a_reservation_evicts_as_few_borrowers_as_it_must`.

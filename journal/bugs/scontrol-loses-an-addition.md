# `scontrol` lost one of two additions

**How it showed.** Of 40 confirmed `Users+=`, eight at a time, the reservation lacked 5 to 13. An independent test of the clients found it.

**The cause.** The client read the list, added to it, and wrote it back. So it did for `Accounts`, `Duration` and `TimeLimit`.

**The fix.** It sends the difference, which the scheduler applies in the order of its log. A request's key keeps a retry from applying it
twice.

**The test.** `test_no_change_of_a_reservation_undoes_another` in `tests/slurm/test_changes.py`.

# After a restore, a key from a fast clock ran twice

A client whose clock was ten minutes fast submitted a job. After a restore the same key made a second job,
beside the first.

The key's date, by the client's clock, was compared with the time of the restore, by the replicas'.

The client's own keys now end with the time of the last restore, as the scheduler gave it out, and one that
names another is refused. That costs each new client two more requests,
on a site that has been restored. A key that somebody dates without the scheduler is held, like a chosen one, until an
operator trusts keys again. At first it was taken as new if its date was just now, but a key from a fast clock looks
the same when it is sent again at its false date. The fault run's load now names the restore in its keys, as clients do.

`tests/scheduler/test_restored_replicas.py::test_the_clients_own_key_is_refused_after_a_restore_whatever_its_clock`,
and `tests/scheduler/core/test_restores.py::test_a_key_from_a_fast_clock_does_not_run_again`.
Beside the second is `test_a_key_dated_by_hand_on_a_fast_clock_does_not_run_again_at_its_false_date`.

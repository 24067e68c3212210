# After a restore, a key from a fast clock ran twice

A client whose clock was ten minutes fast submitted a job. After a restore the same key made a second job,
beside the first.

The key's date, by the client's clock, was compared with the time of the restore, by the replicas'.

The client's own keys now end with the time of the last restore, as the scheduler gave it out, and one that
names another is refused. That costs each new client two more requests,
on a site that has been restored. A key that somebody dates without the scheduler is taken as new only if its date is just now, and is
otherwise held. One case is left: such a key, from a fast clock, that is sent again within the minute after
its false date. It is then the same request as a new key's, and only holding every such key would catch it.

`tests/scheduler/test_restored_replicas.py::test_the_clients_own_key_is_refused_after_a_restore_whatever_its_clock`,
and `tests/scheduler/core/test_restores.py::test_a_key_from_a_fast_clock_does_not_run_again`.
The case that is left is `test_a_key_dated_by_hand_on_a_fast_clock_does_not_run_again_at_its_false_date`, beside the
second, which is expected to fail.

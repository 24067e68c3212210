# One user could take all the room for chosen keys

After one user's flood of keys that were dated in the year 2286, nobody could submit with `--key` again.

Such a key was checked against the room for kept keys when it was submitted, but was counted only when its job
was forgotten. All the jobs in the queue and the history passed the check without counting.

A key that will have to be kept is counted as it is submitted.

`tests/scheduler/core/test_fair_bounds.py::test_one_user_takes_half_of_the_kept_keys_at_most`.

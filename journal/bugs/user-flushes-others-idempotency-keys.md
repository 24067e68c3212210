# One user pushed out everybody's idempotency keys

A user released a job and then held it. After 10,000 trivial changes by another user, a late try of her
release started the job.

The answers to changes were kept in one list for all users, which forgot its oldest.

They are kept for each person, and a role that has too many forgets the oldest of the person who has most. The
command `Once` has a new last field for that person.

`tests/scheduler/api/test_floods.py::test_one_users_changes_push_out_no_idempotency_key_of_anothers`.

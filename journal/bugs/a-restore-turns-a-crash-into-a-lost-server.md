# A restore turned a job's crash into the loss of a sound server

The check of a record of clients' requests led to it. A job that ran at the backup and then crashed had lost its exit code, and was `NODE_FAIL` to `sacct`.

Agents remembered only successes and saves. They now remember the crash of a job of one server too. A gang's is still forgotten, since to tell it would
end the other tasks, which may be saving.

`tests/agent/test_remembered_ends.py`: `test_it_remembers_the_crash_of_a_job_of_one_server`.

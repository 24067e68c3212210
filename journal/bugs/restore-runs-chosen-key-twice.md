# After a restore, a chosen key ran beside its first job

A job was submitted with `--key` after a backup, and the backup was restored while it ran. The same key then
made a second job, which ran beside the first.

Only dated keys were refused after a restore. A chosen key that the backup lacks looks like a new one.

From a restore on, a new job with such a key is held. An operator can release it once every server has
reported and no forgotten job runs, and can then end the rule with `hocket trust-keys`. That costs
availability: chosen keys wait for an operator, and for the longest forgotten job, since agents do not say
which key an orphan has. Like any released job, such a job has no restarts left. The log has a new command,
`TrustKeys`, and the API a new route.

`tests/scheduler/core/test_restores.py::test_a_chosen_key_waits_for_an_operator_and_for_the_forgotten_jobs`,
and `test_an_operator_ends_the_doubt_about_keys_until_the_next_restore` beside it.

# A restore forgot a power command that was under way

A slow power command had begun when the store was restored. Its server came back, got a new job, and then lost
its power.

Only an open power order keeps jobs off such a server, and that order was in the part of the log that the
restore forgot.

On a site with a power command, a restore opens an order on every server, which the leader closes after the
command's time limit. So no job is placed there for `timeout_s`, a minute by default, after a restore. The
command `Restored` has a new last field, which says whether the site has one.

`tests/scheduler/test_restored_replicas.py::test_no_job_is_placed_until_a_forgotten_power_command_has_had_its_time`.

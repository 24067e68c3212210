# A script beside its `srun` published half a model

**How it showed.** A script ran its own server's trainer with `&& publish`, and the other's by `srun`. It was cancelled while its server's management network was cut, and published. An independent test of the known issues found it.

**The cause.** The other shim took a trainer that is its step's own command for proof that no server has a script, and signalled it.

**The fix.** That holds only for a step that runs on all the job's servers. The cost is that the trainers of a sweep of smaller steps get no signal at a forced end beside a silent server.

**The test.** `test_a_step_on_some_servers_lets_no_script_go_on_that_a_silent_one_has` in `tests/end_to_end/test_ending_steps.py`.

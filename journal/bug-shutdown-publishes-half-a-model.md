# A server's shutdown let a script on another publish half a model

One server of two was shut down. Its trainer caught the system's SIGTERM, both trainers agreed, saved and left, and the other
server's script published step 3 of 6.

Our units stopped no job, so the system signalled the trainers itself, and no shim had a chance to tell the other servers first.

Now `hocket-jobs.service` has an `ExecStop`, which in a shutdown signals the shims alone and waits for them, while the network is up
(`agent/executor/shutdown.py`). They end their jobs as after a cancellation: see `bug-cancellation-publishes-half-a-model.md`. The cost: a
shutdown waits for jobs' grace, within systemd's limit. The tests run the unit's program, but not under systemd.
**One case stays open:** a SIGTERM that goes straight to a trainer, as in a shutdown without that unit. The shim pauses its task as
soon as it has its own SIGTERM, but that is a race with the save. If the trainer is first, the other server sees a trainer that exits with 0,
and nothing of ours on either server knows of a signal. That is just what a true end looks like, after which the script must go on.

Tests: `test_a_shutdown_lets_no_script_go_on_though_its_trainer_leaves_on_a_peers_word` and the expected failure
`test_nor_does_a_shutdown_that_signals_the_trainers_itself` in `tests/end_to_end/test_interruptions.py`, and
`test_a_shutdown_lets_the_trainers_save_with_no_agent_and_gets_the_blame` in `tests/end_to_end/test_peers.py`.

A review found it.

# A server's shutdown let a script on another publish half a model

One server of two was shut down. Its trainer caught the system's SIGTERM, both trainers agreed, saved and left, and the other
server's script published step 3 of 6.

Our units stopped no job, so the system signalled the trainers itself, and no shim had a chance to tell the other servers first.

Now `hocket-jobs.service` has an `ExecStop`, which in a shutdown signals the shims alone and waits for them, while the network is up
(`agent/executor/shutdown.py`). They end their jobs as after a cancellation: see `cancellation-publishes-half-a-model.md`. The cost: a
shutdown waits for jobs' grace, within systemd's limit. The tests run the unit's program, but not under systemd.

**Without that unit** the SIGTERM goes straight to a trainer, and the same happened: the schedule `shutdown-on-a-word` failed every time. The other server
saw a trainer that exited with 0, just as at a true end. No message can be sure to come sooner, since the struck shim may be the last to run.

Now a script cannot act on its trainer's exit until its shim lets it (`agent/shim/guard.py`). The shim traces the wrappers above each trainer, keeps them stopped
when it leaves, and asks the other shims whether their tasks are being ended. The struck one has its own SIGTERM by then, and does not agree.

| also considered | why not |
| --- | --- |
| Tracing the trainer, whose exit its parent then cannot see | No debugger could attach to it. |
| Tracing all of a job from its start | The same, and every fork would wait for the shim. |
| Keeping wrappers paused throughout | Some must answer their trainer, or run a trap. |
| Taking the agent's stop for a shutdown | It also stops for an upgrade, and may be dead already. |

**The cost.** Each shim calls every other when it finds its trainers, and again when a wrapped one leaves, which delays the script's next command by a few tenths of a second.
At a blocked port that is 5 s. While another server is silent, a script whose training has finished waits. No debugger can attach to a wrapper, and
a paused shim holds up its wrappers at their next signal. The words `guard` and `go on` are new, and `gone` says whether the task had finished. Older shims agree to both.

**Not covered:** an agent that may not use ptrace; a trainer that leaves within a second of setting its handler, before the shim has looked;
a program that is run again after a brief first run, for its first 10 s; a script that goes on after a trainer that failed; and
whatever goes on without waiting for the trainer's exit, as in `train | (cat; publish)`. Those still need the unit; the last has an expected failure in `test_guard.py`.

Tests: `test_a_shutdown_lets_no_script_go_on_though_its_trainer_leaves_on_a_peers_word` and
`test_nor_does_a_shutdown_that_signals_the_trainers_itself` in `tests/end_to_end/test_interruptions.py`,
`test_a_shutdown_lets_the_trainers_save_with_no_agent_and_gets_the_blame` in `tests/end_to_end/test_peers.py`, and `tests/end_to_end/test_guard.py`.
The second used to wait for the other server's script to be gone while the struck shim was paused. No sound system can know by then, so it now waits
until that script is gone or stopped, and for 6 s more. It also gives the paused shim its SIGTERM at once, as a shutdown does, where it used to come afterwards. An independent tester
found that weaker: if the shim's signal comes late, and the struck script outlives its own, half a model is still published. Nothing of ours knows of any signal by then.
`test_a_script_that_outlives_a_shutdown_s_signal_waits_for_its_shim_to_get_it` in `test_guard.py` is expected to fail for that.

A review found it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard.py` and `test_nor_does_a_shutdown_that_signals_the_trainers_itself`.

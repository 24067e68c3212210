# The wait for another shim's word cost jobs their warning or their grace

An independent tester of the fix in `cancellation-publishes-half-a-model.md` found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A trainer under a script was killed unwarned if port 29937 was blocked, or if a server that had finished its part was off. | Only the other shims' own word counted. | A shim that has stood still for a second says so through its agent. The scheduler tells them once all are held or gone. |
| The same always, if `--enter-network` named a command that forks. | The messenger left unless the shim was its parent. | It leaves when the shim closes its output. |
| A save was killed half-way after a late word, a trap had 5 s or never ran, and a job that was cancelled during a stop's hold could miss its warning. | The wait was taken out of the grace. | The grace counts from the end of the wait. |
| A script went on after something had sent SIGCONT to all of its server. | It was paused only once. | It is paused again at each look, which leaves a moment. |
| A trainer under `timeout` could get SIGHUP for its warning. Seen only with the wait for peers taken out. | Its shell had yet to pause, died at once, and orphaned a paused group. | The shim waits until it sees them paused. |

The cost: while a server is silent, a job may outlast its cancellation by twice its grace, if it has a wrapped trainer and also something
that is slow to leave. A task that needs over a second to end costs one more report. `Launch.all_held` is new, and `TaskStatus.held` may now be
said of a job that is not stoppable.

**While a server was silent** to both the shims and the scheduler, a wrapped trainer elsewhere was killed unwarned, and a bare one was warned up to 5 s late, as an independent
check of the promises found. Nothing tells a server that is off from one whose trainer still runs. Now a shim vouches beforehand that its wrappers are
[guarded](shutdown-publishes-half-a-model.md), which holds even if it is paused or killed. The others then wait for it for only a second, which is left so that live shims still pause first.

**One case stays open.** A shim cannot vouch if another shell runs beside its trainer, or a wrapper reads the trainer's output. A loop that only logs
looks like one that publishes when the trainer vanishes, and neither gets a signal at which it could be stopped. Such a job's trainers are still killed unwarned.
A server that was off before its trainers began has not vouched either. For the opposite risk, see `closed-port-publishes-half-a-model.md`.

Tests: `tests/agent/shim/test_standstill.py`, and in `tests/end_to_end/test_peers.py`: `test_shims_that_cannot_reach_each_other_take_the_schedulers_word`,
`test_a_server_whose_part_has_ended_is_not_waited_for`, `test_shims_reach_each_other_in_a_network_that_is_not_their_own`,
`test_a_trap_has_all_of_its_grace_after_the_wait_for_a_silent_shim`,
`test_a_bare_trainer_is_warned_if_it_is_cancelled_while_a_stop_waits_for_a_silent_shim`,
`test_a_task_that_is_continued_while_it_waits_is_paused_again`, `test_it_is_warned_instead_if_that_shim_has_vouched`, and
`test_a_wrapped_trainer_is_warned_though_a_shim_stays_silent`, one case of which is expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_standstill.py`, `test_a_wrapped_trainer_is_warned_though_a_shim_stays_silent` and `test_it_is_warned_instead_if_that_shim_has_vouched`.

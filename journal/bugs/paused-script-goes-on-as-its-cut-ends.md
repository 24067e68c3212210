# A paused script published in a cut, or as it ended (partly open)

An independent test of the fixes found both. A batch script runs `train; publish`, its agent is paused, its management network is cut, and the job is cancelled.

**As the network and the agent returned together.** The test's rig did that. The lab's `Node.resume` sends SIGCONT to all below the agent, and a lab has no cgroups, so there
the shim pauses by SIGSTOP. With only the agent continued, the same script passed on unchanged code. Without cgroups, anybody's SIGCONT still lets a paused script go on.

**After its `--signal`.** Any notice ended the pausing for good, also one that only went to the job's steps. Now it does so only if a waiting shell handles or ignores that signal.

Such a script can still publish, and that is open. The first fix let it run until it only waited for its trainers again, paused it, and kept it so if they exited with 1 or aborted.
That mended the case, but lost a checkpoint in a likelier one, with a cut and no cancellation: `trap 'kill $p; wait' USR1; torchrun ... & p=$!; wait; cp ...`.
torchrun exits with 1 after a good save, just as after a lost peer, so the copy never ran. That fix was undone.

**A script whose trainer fails by design stays paused.** That is open, and cannot be had together with the above. Take two cut-off servers that run `first; second`, where `first` exits with 1.
On one that is by design, and the peer awaits `second`. On the other the peer was cancelled, and `second` publishes. Nothing on the two servers differs.
The peer's script could be paused as well, so that it does not time out. That was not built: every crash beside a dead server would then go unreported until its fence.

The tests are in `tests/end_to_end/test_silent_peers.py`: `test_a_notice_that_is_not_for_the_script_leaves_it_paused`, and the two expected failures.

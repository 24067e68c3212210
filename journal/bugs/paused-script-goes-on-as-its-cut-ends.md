# A paused script published in a cut, or as it ended (partly open)

An independent test of the fixes found both. A batch script runs `train; publish`, its agent is paused, its management network is cut, and the job is cancelled.

**As the network and the agent returned together.** The test's rig did that. The lab's `Node.resume` sends SIGCONT to all below the agent, and a lab has no cgroups, so there
the shim pauses by SIGSTOP. With only the agent continued, the same script passed on unchanged code. Without cgroups, anybody's SIGCONT still lets a paused script go on.

**After its `--signal`.** A notice or a signal ended the pausing for good, since the script may have to save. Now such a script runs until it only waits for its trainers again,
and is then paused. It goes on if the trainer ends with anything but 1 or an abort, which is how PyTorch and NCCL end when they lose a peer.
The first try compared starting times alone, and took an `srun &` from the same tick for work of the trap's.

A script that keeps starting commands after its signal, as a polling loop does, is still not paused. And one whose trainer answers the notice by exiting with 1 now waits for the cut's end.

**A script whose trainer fails by design stays paused.** That is open, and cannot be had together with the above. Take two cut-off servers that run `first; second`, where `first` exits with 1.
On one that is by design, and the peer awaits `second`. On the other the peer was cancelled, and `second` publishes. Nothing on the two servers differs.
The peer's script could be paused as well, so that it does not time out. That was not built: every crash beside a dead server would then go unreported until its fence.

The tests are in `tests/end_to_end/test_silent_peers.py`: `test_it_is_then_paused_again_until_its_trainer_acts_on_that`, and the expected failure
`test_and_in_the_cut_if_its_trainer_fails_by_design`.

# A step exited with 0 because its peer in another component was ended

It was found by reading, and listed as a known issue.

**How it showed.** A script ran a trainer in its second component in the background, and awaited a server in its first, which leaves when the trainer does. The job was cancelled while the first server's agent was away. The server left with 0, and the script published.

**The cause.** Only an `srun` with a task in the ending component waited for the scheduler's word.

**The fix.** Each `srun` tells the script's shim in which components it has steps. When its own are over, the answer names the components in which others still have some. It asks the first shim of each whether it is ending. Unless that says no, it waits for the same word as that component's own `srun`.

**The cost.** A job of one component sends no further request. In a set it is one for each busy component, and `srun` waits while such a server is silent. A shim of 0.5 names no components, so its job is as before. A step that follows a peer whose server lost power, other than its component's first, can still return before that is known, as in any job.

**The test.** `test_a_step_that_follows_its_peer_in_another_component_awaits_the_word` in `tests/slurm/test_ends_of_components.py`.

A first version waited before it passed on the step's last output. The test failed on that in 3 of 8 runs on a busy machine, where the output came with the exit.

# A step's last lines missed the output file

**How it showed.** A job was requeued while its second server was cut off. That task's last 24 lines were only in its server's log. The outside check found it.

**The cause.** Only `srun` wrote to the file, and it was killed when the save limit ran out.

**The fix.** `srun` tells each task's shim which of the job's files its streams lead to. A shim that ends with output in hand adds it there, by a process of the job's account.
Waiting for the cut to end was no way out: `srun` must be gone by the job's deadline.

The shim cannot know whether its last answer arrived, so a heading says that the first lines may be repeats. For that reason nothing is added to a file
that the script redirected to, which may hold data. The status still says `Lost output`: the disk may be cut off too, or be another with the same path.

**The test.** `test_its_own_server_adds_that_output_to_the_file` in `tests/end_to_end/test_ending_steps.py`.

# `hocket cancel | head` cancelled only the first few jobs

**How it showed.** Of 12 jobs, 4 were cancelled, and the command exited with 1, which means that nothing changed. So did `update`,
and any change on a full disk. An independent tester of the clients found it.

**The cause.** Each answer was printed between two changes, and an error in printing ended the command as a refusal.

**The fix.** The answers to changes are printed in one way, which drops what cannot be written, says so once unless the reader has
left, and goes on.

**The test.** `test_a_change_goes_on_though_its_answers_cannot_be_printed` in `tests/slurm/test_as_slurm.py`.

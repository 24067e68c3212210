# Parallel `srun`s tore each other's lines

**How it showed.** With four steps at once, about 1,000 of 400,000 lines were torn. An independent test of the clients found it.

**The cause.** A script's output is a pipe, which keeps only 4,096 bytes whole.

**The fix.** `srun` writes to a pipe in pieces that end with a line, and locks it for the sake of longer lines. A test of this fix showed that a paused `srun` then held up the others, so its lock is passed over.

**The test.** `test_so_do_sruns_that_share_a_pipe` in `tests/agent/shim/test_whole_lines.py`.

There, `test_an_srun_that_is_paused_in_a_write_holds_up_no_other` shows the lock.

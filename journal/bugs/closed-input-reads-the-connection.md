# With its input closed, `hocket exec` read its own connection

**How it showed.** `hocket exec ... <&-` hung, and printed bytes of TLS. `srun` failed. With its output closed, `hocket cancel --json` ended in a traceback. An independent tester of the clients found
it.

**The cause.** The connection got descriptor 0.

**The fix.** A command first opens `/dev/null` for each standard stream that is closed.

**The test.** `test_a_closed_input_is_an_empty_one` in `tests/slurm/test_as_slurm.py`.

# A shared output file had torn lines

**How it showed.** Of 40,000 lines that eight ranks printed to one `--output`, about 200 were cut into each other. An independent test of the clients found it.

**The cause.** Each rank's `tee` copies blocks of 8 KiB, wherever they end.

**The fix.** Where a job or an array may share a file, the pipe to `tee` holds one page, so a read ends where a write did. Doing so for every job failed three tests of a disk that hangs, since a lone process was held up sooner. A pipe of packets was not tried: a `tee` with a small buffer would lose the rest of each.

**The test.** `tests/agent/shim/test_whole_lines.py`.

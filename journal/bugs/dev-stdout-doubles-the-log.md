# `--output=/dev/stdout` doubled the log

**How it showed.** Each line was there twice. An independent test of the clients saw it.

**The cause.** The `tee` wrote to its own output, and to the same as its file.

**The fix.** A standard stream gets no `tee`.

**The test.** `test_a_standard_stream_as_an_output_file_doubles_nothing` in `tests/slurm/test_running_scripts.py`.

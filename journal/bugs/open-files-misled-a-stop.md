# Open files misled a stop

**Found by** a review of the known issues. A log with an unusual name under `--checkpoint` passed for a save. And a file whose ending a `finally` writes was left broken in silence.

**Cause.** Logs were known only by their names, and nothing looked at a parked trainer's other files.

**Fix.** The shim reads the descriptors from /proc. Without the library, a file that was open for appending, or took a process's output, is no evidence. With it, the job's log names each other file that has been written and is still open. Declining for those would hit every open table of results.

**Cost.** A handler that saves only by appending to an open file needs `--checkpoint` to name that file. Kernels before 5.14 show no inodes there, so names alone count.

**Tests.** `tests/agent/shim/test_open_files.py`.

# A subshell went on while `script` was leaving

**How it showed.** A review stopped a job in which a background subshell waited for a trainer under `script` to vanish. The
subshell went on to its next command.

**The cause.** Such a subshell was ended together with the shell that started it. Since [an earlier fix](bug-script-loses-its-record.md),
that shell waits two seconds for `script` to leave, and the trainer has vanished by then.

**The fix.** The subshells of the wrappers around `script` are ended before it is told to leave.

**The test.** `test_no_onlooker_goes_on_while_a_terminal_leaves`, in `tests/agent/shim/test_wrappers.py`.

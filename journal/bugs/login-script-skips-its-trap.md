# A login script's trap was not run at a stop

**How it showed.** A batch script began `#!/bin/bash -l`, and held a lock file or trained inside `while read ...; done <list`. Its
`trap 'cp ...; exit' TERM` was not run, and the stop was `saved`. An independent tester of the clients found it.

**The cause.** A login shell sources the script, and so does not keep it open. The shim read the script that the shell's arguments
name only if no file was open above descriptor 9. The lock, or the loop's saved input, hid it, and so the trap was unseen.

**The fix.** For a shell that sources `$0`, the named script is always read. Not for others: their arguments may name another
shell's script, whose traps are not theirs. It costs nothing.

**The test.** `test_an_open_file_does_not_hide_a_login_scripts_trap` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_an_open_file_does_not_hide_a_login_scripts_trap`.

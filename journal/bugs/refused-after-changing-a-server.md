# A command for several servers ended as refused after it had changed some

**How it showed.** `hocket fence s[0-1]` fenced the first, was refused the second, and exited with 1, which promises that nothing changed. So did `drain`, `undrain`
and `server remove`. An independent check of the promises found it.

**The cause.** Only the commands for several jobs had been mended.

**The fix.** These use the same code, as do a link's two directions. They still stop at the first failure, but then exit with 75 if any was changed, and name
those that were done and those not tried. So does `drain --move` if only the drain is done.

**The tests.** `tests/cli/test_several_servers.py`.

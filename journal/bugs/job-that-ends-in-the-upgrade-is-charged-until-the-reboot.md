# A job that ended under an agent of 0.4 was charged until its server's reboot

**How it showed.** It ran for 7 s, and was charged and dated 35 s later, when the rebooted server first called. An independent test of the upgrade found it.

**The cause.** A record of 0.4 has no reading. Its file's date was used only while its shim lived.

**The fix.** The agent reports that date as an end with no start. The log charges from the start that it knows, and at least until the server was last heard, in case that clock is wrong.

**The test.** `tests/agent/executor/test_dates_of_old_ends.py`.

# A hidden gate file hid hangs

**Found by** CI. It came with the dot before a task's files in /dev/shm, and is in no release.

**Cause.** The agent knows a process with an open gate by its file's name, and had its own copy of that name. So traffic made every hung job with a gate look alive.

**Fix.** That pattern takes the name with or without the dot, since shims of 0.5 have none.

**Test.** `test_traffic_hides_no_hang_while_the_gate_is_open`.

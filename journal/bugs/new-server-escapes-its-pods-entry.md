# A new server took jobs during its pod's maintenance

**How it showed.** It was added after the entry was made. An independent test of the running system found it.

**The cause.** The pod was turned into its servers of that moment.

**The fix.** The entry keeps the pod, and takes in servers that are added or moved there. One that leaves the pod stays in the
entry. Entries made by 0.3 did not record their pod, and stay as they are.

**The test.** `test_a_pods_entry_takes_in_the_servers_that_join_the_pod` in `tests/scheduler/core/test_calendar_servers.py`.

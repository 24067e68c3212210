# A lab on loopback gave all jobs one `MASTER_PORT`

An independent test as a user found it. All but one element of a PyTorch sweep failed with EADDRINUSE. The lab's servers had their own addresses, but PyTorch listens on all.

**The fix.** Each server's ports begin 8 above the last one's. That fits 12 servers below the ports of other kinds, and then begins again. Whole blocks of 2,400 would fit only 7, and reach the replicas' ports.

**The test.** `test_jobs_on_different_servers_of_a_lab_meet_at_different_ports` in `tests/end_to_end/test_peers.py`.

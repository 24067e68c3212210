# A leader with busy peers loaded a second state

Found by an independent test of the system's limits. Running replicas loaded a snapshot five times, which took up to 45% of the thread, and one reached 4,349 MiB.

A leader whose peers sent no digest within 20 s took itself for alone, and confirmed its state by replaying the store. Peers that were behind also skipped to the latest entry, and not to the one that it awaited.

A leader now waits for a peer that is in reach or was just lost, and a late digest still confirms an earlier sample. A replica that is behind digests the latest entry that another has digested.
The second state remains for a replica that is alone, for digests that differ, and for a log of 150 MB, so that no fault of a peer's can stop snapshots for good.

The cost is up to twelve images of the state, of 3 MB each, with the records that they keep alive, while digests lag.

`test_a_leader_whose_peers_are_busy_waits_for_them_and_makes_no_second_state` in `tests/scheduler/replication/test_snapshots_keep_up.py`.

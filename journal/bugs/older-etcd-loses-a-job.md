# A sound disk counted as damaged under an older etcd

**How it showed.** In an independent test, a machine of a site with etcd 3.5 came back with 3.4, while another had an old disk. An acknowledged job was lost.

**The cause.** etcd's refusal to downgrade was blamed on the data, and a damaged disk counts as empty.

**The fix.** That refusal is no fault of the data, so the store waits for the replica and says why. This goes by etcd's words, and was checked against a stand-in that prints them, not a real 3.5. The member's version is not recorded, so a joining 3.4 still retries without a reason.

**The test.** `tests/store/test_older_etcd.py`.

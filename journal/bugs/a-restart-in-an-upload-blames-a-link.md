# A restart during an upload got a sound link marked as bad

An independent test of links found it. A link of 20 Mbit/s was shown as degraded to 1.5.

**The cause.** Reports of other traffic live only in two collectors, and an agent renews one only every 30 s. A new collector's empty answer was taken for no traffic.

**The fix.** A collector answers only after 38 s, and a check is judged only if at most one collector is missing. One that has gone in the last minute now counts as missing.
Having agents repeat their reports on each connection would not do, since a collector can restart while an agent's own connection holds.

The same mistake took a job with no loops and no flows to send nothing. Now it may send at its full rate while one of its servers is silent, and for three minutes after the replica's start.

**What it cost.** No link is named for 38 s after all collectors, or any two, have started, nor for a minute after two have gone. Agents go on checking while a link shows something.

**The tests.** `tests/scheduler/telemetry/test_links_after_a_restart.py`.

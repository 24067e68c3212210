# Agents kept a slow site down

In a fault run on a starved machine, up to all 22 servers were still silent a minute after a healing. It was seen
again twice, with one cluster on one core beside two busy loops: 9 and 14 servers were silent after that minute, and
agents had left a replica as silent 230 and 263 times, though no replica had dropped them.

An agent left any replica that took 1.5 s to answer a ping. When every answer took that long, no connection lasted,
each end made its server silent, and the new handshakes made the answers slower still. In the fault run the slow part
may well be its relay, which shares a process with the load, but a slow replica or network would do the same.

An agent now doubles its patience whenever it leaves a replica as silent, up to 5 s, and keeps it at three times the
last round trip. It pings on meanwhile, and quick answers bring the patience back down. In the same two trials agents
left 19 and 9 times. Both still missed the deadline, because the starved rig got no answer within its second: once
from the store's members, with all 22 servers up, and once from a replica. The cost is that an agent takes longer to
leave a second dead replica just after the first. The trials had a limit of 8 s. A review found that an agent could
then stay with a paused replica until `hocket fence` took its server for dead, so it was lowered.

Later trials starved the rig and the nodes apart, once each, on one core beside busy loops. All agents were cut off for 8 s, and an observer on
another core then counted the servers that were up. The whole minute of silence came only from a starved rig, through whose relay every
agent must go. The old agents made a slow relay worse, as above. Starved nodes alone did not keep the site down.

| starved | busy loops | at 4c3e1ae | with the fix |
| --- | --- | --- | --- |
| the rig | 60 | none of 22 up for a minute, while replicas answered the observer within 0.1 s | the same |
| the rig | 20 | up to 17 came and went, and all were up after 30 s | all were up after 5 s |
| replicas, store and agents | 30 | all were up after 4 s, with answers of up to 7 s | all were up after 7 s, and 20 at the least later, with answers of up to 10 s |

`tests/agent/test_connection.py`: `test_it_settles_on_one_replica_when_all_are_slow`, and
`tests/scheduler/agents/test_fences.py`: `test_the_most_patient_agent_leaves_a_paused_replica_before_it_could_be_fenced`.

**Why the rig starved** was found later: see [its page](rigs-share-one-session.md).

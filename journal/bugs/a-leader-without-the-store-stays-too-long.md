# A leader that was cut off from the store stayed for 3.5 s

A known issue. Its greetings were those of a slow leader, which gets 2 s more than a silent one.

A greeting now says so if an append has failed, and a read has then had no answer for 0.5 s. A follower then has no extra patience, provided that the store has answered it promptly for a second. So a short outage of the whole store still deposes nobody.

`tests/scheduler/replication/test_slow_leader.py`.

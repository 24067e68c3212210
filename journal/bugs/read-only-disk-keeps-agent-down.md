# A read-only disk kept the agent down

The data disk had become read-only. A restarted agent died at once, every time, so the server was silent and its jobs
could not be cancelled.

The agent made its folders and opened its audit file as it started, and an error in either ended it.

The audit file is opened when a line is written, and an error in making the folders is left to the check of readiness,
which shows it. So a mistyped `--data` now gives an `unready` server, and not an agent that refuses to start.

`tests/agent/executor/test_broken_disks.py`: `test_an_agent_starts_on_a_broken_disk_and_stops_the_jobs_that_it_finds`.

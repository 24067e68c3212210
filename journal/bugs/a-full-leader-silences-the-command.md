# A leader with a full disk silenced the `finished_job_command`

An independent test of the operator's tools found it. The leader read records only from its own history. While it is no copy, it now asks a
replica that is. Questions to one peer go one at a time, since a peer drops the rest, which could also have made a sound script look lost.

`tests/scheduler/history/test_announcer.py`: `test_a_leader_with_a_full_disk_tells_from_the_others`.

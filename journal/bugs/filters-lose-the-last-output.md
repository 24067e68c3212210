# Filters lost a job's last output in silence

An independent test of stops left both as leads.

| how it showed | cause | fix |
| --- | --- | --- |
| `train \| xz` was killed after 5 s, with grace left. | That bound was meant for filters that never end. | One that is busy has all the time left. If it is then killed, the status says `Lost output`. |
| `tee` behind a named pipe was frozen, and a loud save hung. | Pipes were known by their name in /proc. | They are known by their type, from a `statx` that asks no file server. At first a named one then passed for a `$(...)`, and cost the traps. |

What a frozen parent has captured in its memory is still gone with it, like the rest of its state. What its trainer prints in the save is in the job's log.

The tests are in `tests/agent/shim/test_traps_as_in_bash.py`.

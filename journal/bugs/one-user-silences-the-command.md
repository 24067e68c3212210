# One user could silence the `finished_job_command`

The journal admitted it, and an independent test showed it. To bound the state, no new job was tried while 512 waited to be tried again.

Those that failed are now kept as runs of serials, and new jobs are always tried. Beyond 2,048 runs the narrowest gaps are filled, so some
jobs are told again, which the promise allows, and none is dropped. The older test waited for the bound of failures to be reached. It now
expects exactly the five bad jobs to wait.

`tests/scheduler/history/test_announcer.py`: `test_no_number_of_bad_records_stops_another`, and `test_serial_runs.py`.

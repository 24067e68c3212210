# A failed job kept a server of another's reservation

An independent check of clients' records found it. A gang that had run on into a reservation crashed. The
reservation's job waited beside its own idle server.

A server that the calendar closed to the gang counted as vacant, but stayed kept until another was found. It
is now ceded at once: it still marks its rank in the room, but other jobs may have it. Giving up the whole
room would have cost a job that leaves for a maintenance its sound servers.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_failed_job_keeps_no_server_of_another_s_reservation`.

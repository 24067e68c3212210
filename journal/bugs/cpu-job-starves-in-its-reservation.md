# Small CPU jobs starved a large one in their reservation

An independent check of clients' records found it. Later jobs of a lower priority passed a job of a whole
server without end.

A pool had one job that kept servers, and every job of a reservation was excused from it. Each reservation now
has a keeper of its own, as the common queue has.

`tests/scheduler/queueing/test_waits_beside_room.py::test_small_cpu_jobs_do_not_starve_a_large_one_in_their_reservation`.

# Larger CPU jobs hid one that fitted

An independent check of clients' records found it. A job of 8 cores waited beside 9 free ones, behind 40 jobs
of 12.

Lines were by sizes rounded to powers of two, and only the first 32 of a line are looked at. Each size now has
its own line. A round therefore takes longer as the queue holds more different sizes.
With a full pool it took 13 ms of a core for 1,000 sizes, 0.26 s for 10,000 and 1.2 s for 50,000.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_cpu_job_passes_any_number_that_cannot_fit`.

# Larger CPU jobs hid one that fitted

An independent check of clients' records found it. A job of 8 cores waited beside 9 free ones, behind 40 jobs
of 12.

Lines were by sizes rounded to powers of two, and only the first 32 of a line are looked at. Each size now has
its own line. A round therefore takes longer as the queue holds more different sizes.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_cpu_job_passes_any_number_that_cannot_fit`.

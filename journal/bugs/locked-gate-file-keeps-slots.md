# A lock on a gate file kept a dead job's slots

Another process opened a job's gate file through `/proc`, and held the kernel's lock on it. The job was stopped and its
processes were gone, but it kept its slots until the lock was let go.

The shim removed the file before it recorded the job's end, and that waits for the lock.

A shim no longer removes files from a private `/dev/shm`, which goes as a whole. It costs nothing. With
`--no-private-shm` the file must still be removed first.

`tests/agent/test_blocking.py`: `test_a_lock_on_a_job_s_gate_file_cannot_keep_its_slots`.

# With `--no-kill`, waiting steps all went to the lost server

An independent test of the clients found it. Seven of eight runs of a sweep failed, and the job succeeded. `srun` asked once which servers were lost, before it waited, and a lost server's GPUs are the first to be free.

It now asks again whenever it has taken a share, and lays the step out anew if that has a lost server. Asking at every turn of the wait would cost each waiting `srun` two TLS handshakes a second, for the same result.

Two checks of a record of requests had also seen the next step include a server that an earlier `srun` had just lost, since the scheduler's word came later. The first server's shim now remembers a server whose shim an `srun` found gone. A step that is merely lost, or a wait that is given up, proves nothing and is not remembered.

`tests/slurm/test_no_kill.py`: `test_steps_that_wait_or_follow_leave_it_out_before_the_scheduler_knows`.

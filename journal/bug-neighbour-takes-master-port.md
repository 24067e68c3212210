# A neighbour took a job's `MASTER_PORT`

Another user's job on the same server listened on the ports from 29500 up. The job's rank 0 failed with "Address already
in use", and its rank 1 sent its data to the stranger.

The port was the agent's first port plus the job's first slot, and nothing kept another job from binding it.

A BPF program on each task's cgroup refuses it the other slots' ports, for IPv4 and IPv6. Many scripts name 29500
themselves, and would now fail on every slot but the first. So the guarded ports, which only jobs of one server need,
lie 200 higher. That costs two small programs at each start. It needs an agent that enforces limits and a kernel with
BPF for cgroups. Without those the ports are as before.

`tests/agent/test_inheritance.py`: `test_no_neighbour_can_take_a_job_s_port`, whose neighbour works out the others'
ports from its own. Its case with `--no-limits` is expected to fail.

# A neighbour took a job's `MASTER_PORT`

Another user's job on the same server listened on the ports from 29500 up. The job's rank 0 failed with "Address already
in use", and its rank 1 sent its data to the stranger.

The port was the agent's first port plus the job's first slot, and nothing kept another job from binding it.

A BPF program on each task's cgroup refuses it the other slots' ports, for IPv4 and IPv6, and those of jobs that began
on its server and live on elsewhere (the new `Launch.taken_ports`). Many scripts name 29500 themselves, and would now
fail on every slot but the first. So the guarded ports, which only jobs of one server need, lie 200 higher. That costs
two small programs at each start. At first only an agent that enforced limits did this. Now every agent does that has
cgroups and more than one account.

**Still open** under `--no-cgroups`, or on a kernel without BPF for cgroups. A socket that holds the port for the job
would keep out the job's own `bind` too. We tried Landlock in a small program: it refused a plain TCP `bind`, and its
65,535 rules took 0.14 s to load. But it needs Linux 6.7, and it covers plain TCP alone, while an MPTCP socket takes the
same ports (we could not try that here). It would stop accidents and not attackers, so the agent does not use it.
A second trial found a worse cost: with only that rule, even root may not open `/proc/PID/ns` of a process outside. So
`nsenter` would fail in a `--launcher` or a job. Not tried: a seccomp filter that has the shim judge each `bind`.

The likeliest accident needs no guard. Without BPF, the first slot's port was 29500, which any later neighbour with PyTorch's
default then took. An agent with accounts now gives out the higher ports there too.

`tests/agent/test_inheritance.py`: `test_no_job_can_take_the_port_of_one_that_lives_on_elsewhere`, and
`test_no_neighbour_can_take_a_job_s_port`, whose neighbour works out the others' ports from its own. Its case with
`--no-cgroups` is expected to fail.

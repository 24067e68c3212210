# A job could keep its shim busy on its neighbours' cores

A review noted that a job that starts steps can send its shim requests without pause, which the shim served on any core.
A job that prints without pause did the same.

The shim stays outside the task's cgroup, so that the job can neither starve it nor have it killed for memory.

The shim now runs on the job's own cores, still outside its cgroup. That alone would let a job with thousands of busy
threads starve it, and so put off its own time limit. So the task's cgroup also gets the `cpu` controller, under which
the kernel counts the whole job as one rival of the shim. Where that controller is missing, the shim runs on any core as
before, and the agent says so. The cost is that a job pays for its own steps and output. The same holds where jobs may
have a real-time priority: under `LimitRTPRIO`, a real-time agent, or as root. A review found that the controller refused
such a job its priority, and failed every start under a real-time agent. And a job that kept it would outrank its shim. We did not ration
the shim's time, since a farm of hundreds of `srun`s would then time out. The shim's memory stays outside the job's limit,
within the bounds on steps.

`tests/agent/test_hostile_jobs.py`: `test_a_job_cannot_keep_its_shim_busy_on_its_neighbours_cores`, and
`tests/agent/test_real_time.py`, whose `test_a_real_time_job_cannot_keep_its_shim_busy_on_its_neighbours_cores` is expected to fail.

# A tap in NCCL

**The problem.** On RDMA the agent sees only a port's counters, so Hocket learned nothing about a job unless its author
added a line. In simulation, knowing each job's matrix was worth 1.5 ± 0.4 points on sites whose network matters. A prototype had
shown that a profiler plugin can both record NCCL's transfers and hold one. This page is about making that safe to load into everybody's job.

## How NCCL finds it

A profiler has one slot before NCCL 2.32.6, and some clouds' images use it. The tap must never take it from them.

| option | why not |
| --- | --- |
| Set `NCCL_PROFILER_PLUGIN` unless the job has it | The variable beats every `nccl.conf`. A script may name its file after the job has begun, and an image's is not visible to the agent |
| The same, and let the tap read those files and pass calls on | It repeats NCCL's rules for names in C. If the tap fails to load, the other profiler is lost. NCCL 2.27.3 takes no absolute path at all |
| **Leave the variable alone, and end `LD_LIBRARY_PATH` with the tap under NCCL's default name** | Chosen |

Whatever is named, anywhere, then wins by NCCL's own rules. Two kinds of profiler would still be hidden: one of the default name
later in the loader's search, and, from 2.28 to 2.32.5, one inside a network plugin. `other_profiler.c` looks for both as it is
loaded. Its interfaces are `ifunc` symbols, so NCCL's look-ups get the other library's own, of any version, and no call passes through us.

The price is that a script which replaces its library path is not watched. That fails safe, which the first option does not.

The library is linked with `-nostdlib`. Built in the usual way on glibc 2.36, `dlopen` asks for `GLIBC_2.34`, which an Ubuntu 20.04 image lacks.

## What an order is

The first version (ba3a5e3d) gave the tap a period, a shift, a slip and an expiry, and so half of the gate's rule in C, and again in Python for gloo.
0b8f7022 replaced it by eight windows of time: a marker that is ready within one waits for its end. The rule then exists once, and an order
needs no lease, since its windows run out. The tap caps a hold at 10 s on the monotonic clock, against a wrong order or a step of the clock.

## The file

- The shim may be root, and the job owns the file. A mapping would let the job kill the shim by shrinking it, so the shim uses `pread`.
- A copy by the kernel has no order, so a record ends in a checksum that includes its place in the count.
- The prototype wrote a record for each channel. With 32 channels that is 32 times the work for Python, so the tap joins a task's channels that overlap in time.
- A context holds the rank as well as the communicator's name, since one process may have several ranks of it.

A call costs 10.5 and 13.6 ns in two runs, over the recorded calls with warm caches.

## The oldest NCCL is 2.28, and not 2.27

The interface that the tap uses came in 2.27, and the plan was to support that. In the rig, 2.27.3 gave right sums, passed the trial, and had a matrix that was
0.999 right for rings and trees. For an all-to-all it was **0.345** right. That version starts a proxy event only for the first of the
operations that it batches, up to 2.27.7. A wrong matrix is worse than none, and the trial would not have caught it, so the tap refuses anything before 2.28.
That also removed the handle for groups, without which 2.27 reports no task.

The matrix is judged against the bytes that the kernel received on NCCL's sockets, which owe nothing to the tap or to the stand-in for CUDA.

## The trial

It is one job, and not three, so that the plain and the watched run have the same servers and neighbours. The job is tapped as any other
would be, so it also tries the mount and the path. Its ranks meet on the job's own port between runs.

Its steps sleep, since real work varies by more than the 1% that is judged. So it proves that the tap is cheap, and says nothing of what a hold costs a GPU that has other work.

The first trial of gloo failed, at a cost of 2.3%, on a machine with a load of 40 to 80. Two pairs of runs by hand gave:

| step of 5 collectives, in ms | least | first quartile | median |
| --- | --- | --- | --- |
| plain | 153.7, 154.2 | 155.4, 155.4 | 164.2, 156.0 |
| watched | 158.9, 155.4 | 163.0, 160.9 | 175.2, 162.6 |

Two things changed. The cost is now judged by the first quartile, which load moves less, and a pair is run up to three times. And gloo's step
became 0.5 s, as on processors it would be. That makes gloo's trial three times less strict than NCCL's: its tap was not shown to cost under 1% at 0.15 s.

A second reading found three ways in which a tap that costs over 1% could then pass, and closed them:

| the tap | why it passed | now |
| --- | --- | --- |
| costs 3% of a step of 0.15 s | Gloo's step was longer. | Both libraries have 0.15 s again. |
| stalls in up to three of four steps | The quartile does not see that. | The mean is judged too, beyond the plain runs' own noise, which is their mean less their quartile. |
| costs 4%, and other load slowed the first plain run | The first pass ended the trial. | While every plain run has over 1% of noise, another is run, up to three. |

Under that rule gloo's tap was tried twice on 32 cores. It passed at a load of 70 to 80, with 154.7 ms plain and 156.0 watched, which is 0.9%. It failed at a load of 80 to 110, with 2.1%.
It has not been tried on an idle machine. Load that slows all three plain runs can still hide a cost.

## A death by a signal

The scheduler does not know whether a process had loaded the tap, nor whether that was the cause. It takes the tap from any job that was
offered it and crashed by a signal, unless memory or hardware explains that. A wrong guess costs only the watching of that job.
torchrun hides a worker's signal behind exit code 1, so the shim also looks for its message in the job's last output.

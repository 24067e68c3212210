# A training's memory limit is fixed

The last eighth of a server's memory was promised twice: to trainings that name no amount, and to CPU jobs. Release 0.4 settled that as each
training started, by taking what CPU jobs used off its limit. So the same training lived or died by its neighbours, and two trainings that started
together still killed the CPU job.

The default has since changed: [a training that names no memory leaves the margin](bugs/cpu-job-died-within-its-limit.md).

## Who gives way

| option | outcome |
| --- | --- |
| Lower the limit by what CPU jobs use (0.4) | A training of 3,000 MiB fails on a server of 3,072 beside a CPU job of 340. Deleted, with the loop that raised limits each second. |
| Set an eighth aside on every site | Not built. That training then fails with no CPU job at all, and so does one of 3,950 MiB in 4,096, which 0.4 runs. |
| A new pool setting for CPU jobs' memory, 0 after an upgrade, with a cgroup of its own | Not built. With 0, CPU jobs must still run, so giving way stays. And the pool's `memory_gib` already divides a machine: at eight ninths, trainings' limits and the margin fit together. The scheduler bounds the margin's sum, so a cgroup around it would enforce nothing new. |
| The limit is the whole share, and CPU jobs give way | Chosen. |

The cost: by default a CPU job without restarts fails if trainings really fill the machine. Both cannot live, and it may not start twice.
One check of 0.4 stays: such a job is handed back if trainings use its memory already. That costs nobody anything.

## Measured

A memory cgroup (version 1) around a real agent stood for a machine of 3,072 MiB and 5%. Version 2's memory controller was not at hand.

| scene | the training was harmed |
| --- | --- |
| A CPU job holds 340 MiB, in its heap or in `/dev/shm`, with or without restarts. A training then takes 3,000. | in none of the 4 |
| The training holds 2,800. The CPU job takes 340 in `/dev/shm` as the training takes 230 more. The shim looks once a second. | 2 of 6 runs |
| The same, and the shim looks as often as the system's 5% could be filled | 0 of 9 runs |

Reading had missed the second row. The shim looked quickly only once it had seen much shared memory, and a second is long on a small machine.
It now looks every 20 ms with 3 GiB, and still once a second from 1,000 GiB up. That narrows the race and does not close it.
Files in another tmpfs, such as `/tmp`, outlive a killed CPU job, and the shim does not remove them.

## Tests

`tests/agent/executor/test_full_memory.py` has these scenes. In `test_limits.py` a training again lives at 480 of 512 MiB beside a CPU job without restarts,
and its limit is compared exactly. The tests of lowered limits went with the mechanism, as did three expected failures that called it.
The scene in which that training may fail at a lower limit but the CPU job must live now ends the other way, on purpose.

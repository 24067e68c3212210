# PMIx through srun

NeMo's launchers and nccl-tests use `srun --mpi=pmix`, which was refused. libpmix speaks the protocol to the tasks. Its host must describe the job, and carry opaque bytes between nodes.

## Where the library runs

| option | why not, or why |
| --- | --- |
| in the shim, as in Slurm's slurmstepd | The shim is root and forks. A crash in a foreign library would end the job, and its threads would parse what users send. |
| **as a step of its own, under the job's account** | Chosen. Its input and output already reach `srun`, with the attempt's key, retries and bounds. |

It is loaded by ctypes, so Hocket needs no headers and installs without it. Only structures that are stable since PMIx 3 are used.

A stop freezes unknown processes, and a rank that saves may then call `MPI_Finalize`, which needs the server. So the shim treats it like a file system's daemon: it runs on, gets no warning, and is killed last.
A node's server ends with that node's last task, or the node would seem to have work without a trainer.

## Figures

16 emulated servers on loopback, on a 32-core machine under a load of about 25. Three runs each, with PMIx 4.2.2 and Open MPI 4.1.4, timed inside one batch script.

| what | runs |
| --- | --- |
| `srun -n16 true` | 0.23, 0.26, 0.25 s |
| the same with `--mpi=pmix` | 0.50, 0.60, 0.52 s |
| 64 ranks: `MPI_Init`, a sum and `MPI_Finalize` | 1.02, 1.17, 1.00 s; one run by `mpirun` took 0.92 s |
| an empty fence | 16, 8, 8 ms |
| a fence of 4 KiB from each node | 31, 30, 22 ms |
| a fence of 256 KiB from each, which does not compress | 1.19, 0.96, 0.68 s |

A server alone registers a made-up world of 4,000 nodes and 32,000 ranks in 0.5 s, with its start.

## What stands in the way

`srun` is the hub, so a full exchange costs it nodes times data. The last row is 64 MiB, so about 70 MB/s, and `srun` used a whole core meanwhile: JSON and base64 twice, TLS, and writes of 64 KiB.
At an assumed 200 bytes a rank and 8 ranks a node, that is 0.4 s for 128 nodes and 23 s for 1,000. Neither was run. A tree among the servers would cut that to about a second, and was not built.
Fetching on demand works, and avoids the square.

## A wrong lead

With Open MPI's shared memory on two emulated servers, ranks crashed. Both servers have one host name and one `/dev/shm`, so their segments collide. With a folder for each, it works.

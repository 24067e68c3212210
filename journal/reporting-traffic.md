# Getting a job's traffic from PyTorch

## The problem

The planner works from who sends how much to whom. Agents read that from sockets, but RDMA bypasses
sockets, so on the fabrics that most sites have they saw nothing. The framework knows. One line in a job
should tell the agent, for every kind of parallelism, without a dependency and without risk to the job.

## Where to listen

Four ways were tried with PyTorch 2.13, on four ranks over gloo. These are the calls that each saw on one
rank, in one step of each kind of job, its set-up included:

| | DDP | HSDP | tensor parallel | experts | pipeline | added to a collective | to any other operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the flight recorder | 4 | 3 | 5 | 2, without their splits | **0** | nothing | nothing |
| wrapping `ProcessGroup`'s methods | **0** | 3 | **4** | **0** | 14 | under 1 µs | nothing |
| a `TorchDispatchMode` | not counted | | | | | 25 to 37 µs | **5 µs** |
| **kernels on the `c10d` operators** | 4 | 3 | 5 | 2 | 14 | 7 to 17 µs | nothing |

The times are of three runs, on a group that sends nothing.

- **The flight recorder** was the first guess, because it is always on. Under gloo it leaves out sends, so
  a pipeline is invisible. It has the total size of an all-to-all, but not who gets how much. It keeps 2,000
  entries, so a thread would have to read it more often than they are overwritten, and reading and parsing
  a full one took 43 to 62 ms of the job's processor time. Its function is private.
- **Wrapping** is the cheapest, but sees only what Python calls. DDP's reducer and the functional
  collectives, on which DTensor and expert parallelism are built, call from C++.
- **A dispatch mode** puts Python in the way of every operation of the model, so it went no further.
- **Kernels** are registered with `torch.library` for 16 operators, under the `BackendSelect` key. Every
  call passes there, also under `inference_mode` and from compiled code. Each kernel counts, and
  dispatches again.

NCCL's profiler plugin would see NCCL's real algorithms, and calls that bypass PyTorch. It is a C library,
which the gate cannot ship without a compiler, and it was not tried.

A step with 5,000 collectives pays up to 85 ms of processor time, which mostly hides behind the
accelerator. An uneven all-to-all among 1,024 ranks pays up to 0.3 ms. Removing the kernels after a few
steps would make that nothing, but PyTorch does not promise that it is safe while another thread is inside
one, so they stay.

## From collectives to pairs

PyTorch says which collective, and the library chooses who sends to whom. The first idea was to report
groups, and let the agent expand them. But an uneven all-to-all and a pipeline are not groups with one
size, and the agent would have to parse lists of any length from a hostile file. So each process expands
its own calls, and writes one record of fixed size: its bytes to each of its 128 busiest servers.

The algorithms differ by library. Gloo's all-reduce runs its ring backwards, and its reduce-scatter is a
whole all-reduce, with twice the bytes. `tests/gate/traffic_cases.py` holds the report against what the
sockets received, for 17 kinds of call and job. The share of bytes that agree, where too many count as
much as too few:

| | worst case | DDP | HSDP | tensor | experts | pipeline |
| --- | --- | --- | --- | --- | --- | --- |
| 4 servers of 1 process | 0.995 | 0.998 | 0.999 | 0.996 | 0.999 | 0.999 |
| 3 servers of 2 | 0.992 | 0.998 | 0.998 | 0.994 | 0.999 | 0.999 |

Every result was the same, bit for bit, with and without the report.

## A unit that servers share

A pipeline's first stage sends less than its middle ones, so each server also says how much it sends.
Totals would not do, because servers report at different moments. Bytes a loop would need a gate, which a
pipeline does not have. So it is a rate, over the latter half of the job's time so far.

The first version compared rates only after 10 s, and shares only for changes of a tenth. A pipeline that
had run 15 steps then had only 0.886 of its bytes in the right place, because each server's first rate came
from a second or two that held one burst more or less. Now both are compared to within 4% each time that
the job's age doubles, from its first second. That bounds the number of reports by the logarithm of its
length.

## NCCL: not measured

`bench/run gpu` runs the same 17 cases under NCCL, with four processes on one accelerator that pass for
four hosts, so that NCCL uses sockets. No accelerator could be had, so that code has never run, and the
rings that are assumed for NCCL come from its documentation.

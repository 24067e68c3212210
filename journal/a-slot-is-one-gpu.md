# A slot is one GPU

**The problem.** An independent check, with made-up GPUs, put two jobs on one GPU. Until the driver had made its
device files a slot was CUDA's index, which goes by bus. Afterwards it was a minor number. The same check showed
that a server with 7 GPUs of 8 stayed up and failed every whole-server job. Further cases of the kind: indices
shift when a GPU is lost, minors can change when the driver is reloaded, and `CUDA_DEVICE_ORDER` reorders indices.

**Chosen.** The agent asks `nvidia-smi` for each GPU's UUID, bus and minor before it starts any task, and writes them
to its runtime folder for the next agent. Any difference makes the server unready. The list is replaced only
while the server has no task, so no repair needs an operator to delete it. The question is asked by the health check,
which already held back starts until its first run, and a task's exit until a later one.

| where to learn of GPUs | verdict |
| --- | --- |
| `/proc/driver/nvidia` alone | It has no faults, and reading it makes no device files. Used only to notice a loss between checks. |
| NVML in the agent | Not tried: a call that hangs in the driver cannot be ended, and a child process can be left behind. |
| `nvidia-smi -q -x` | Chosen. Parsing public reports of eight GPUs took 12 ms (H100, 212 kB) and 19 ms (B200, 357 kB). |
| `nvidia-smi` before every start | It would add its run time to each start. Instead a start, and a look every 2 s, reads the device files, the driver's list and eight bytes of PCI registers. |

In the lab, a GPU taken from the driver's list just before a start made the server unready in 0.2 s (two runs). The job
did not fail, and ran when the GPU came back. Eight jobs had eight GPUs across a killed agent, with and without limits.

**What a job is told.** The first plan was UUIDs always. But DeepSpeed's launcher reads `CUDA_VISIBLE_DEVICES` as
numbers (read in its source, not run). So a job gets numbers where every GPU that it can open is its own, and UUIDs
otherwise. Numbers are then right in any `CUDA_DEVICE_ORDER`.

**The order of slots** is by minor where devices are hidden and by bus where they are not, as it was. One order for
both would be simpler, but would move the GPUs of jobs that an upgraded agent adopts.

**Emulated or broken?** A server whose driver failed to load must not pass for one with emulated accelerators. So any
one sign counts: an NVIDIA display device on the PCI bus, the driver, a device file or `nvidia-smi`. A server with none
is emulated, and `hocket doctor` says so. A lab's agents share a machine, so they leave its GPUs alone.

None of this has run on a real GPU, so how long `nvidia-smi` delays the end of each job is not measured.

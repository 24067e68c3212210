# Faults on less usual servers, and in less usual logs

An independent check of devices, containers and readers found these. Each was seen before it was
mended, and has a test. The GPUs were made up.

| it showed as | now |
| --- | --- |
| A display's GPU with the lowest minor number became slot 0. | Of more GPUs than slots, only the commonest model counts. |
| With the driver unloaded, its device files stayed, so jobs started until the next check. | A driver that has listed GPUs must go on doing so. |
| An empty record of the GPUs, as after a power cut, stopped the agent. | It is made anew. |
| Overlapping lists in `--devices` were accepted. | Refused. |
| Under Apptainer's `mount dev = minimal`, a job had no gate. | The server's `/dev` is bound. |
| A site's `--bind=/tmp:/mnt` left `/tmp` read-only. | Only a bind's destination counts. |
| `hocket import --out .` replaced a site's `cluster.toml`. | Only a workload's is replaced. |
| `run`, `submit_hour` and `min_gpus` were taken before `duration`, `submit_time` and `gpus`. | Rival columns are refused, and only times have units. |
| `RunTimeMinutes` was read as seconds, and `1:30` under `(hh:mm)` as 90 s. | Both units are read. |
| A row of `sacct` that was cut short made 16 GPUs into 1. | Its last cell is not trusted. |
| A checkpointed job of an SWF log counted again for its parts. | They are left out, and counted. |
| A rack under no spine got links of 0, with no word. | It is told of. |

Found sound: `srun --gpus-per-task` and `--gpu-bind` with UUIDs, and the login of a batch job with an
image that an earlier release queued.

The tests of the GPUs are in `tests/agent/executor/test_devices.py`.

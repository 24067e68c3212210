# Each job has its own 29500

Launchers in a script disregard `MASTER_PORT`, and meet at 29500 or 29400. Of two such jobs on a server, one failed or joined the other's rendezvous.
Options can be inserted only into a plain command, and [a variable broke other scripts](bugs/launchers-meet-at-a-fixed-port.md).

BPF programs on the job's cgroup now exchange the two ports for two of its slot's own. They change `connect` only for the server's own addresses.

| two jobs at once, with two gloo ranks each | real ports | translated |
| --- | --- | --- |
| torchrun, static, at 29500 | fails: address in use | both train |
| torchrun, c10d, with no endpoint | fails | both train |
| `accelerate launch` 1.16 | both trained in the one run | both train |

deepspeed was not run. The test is `tests/agent/executor/test_usual_ports.py`.

## Jobs that meet on purpose

To the kernel, two jobs that meet on purpose look just like two that collide.

| option | outcome |
| --- | --- |
| The first to bind gets the real port | Not built. A rank that connects before its own rank 0 binds must not reach the neighbour, so `connect` needs to know who owns the listener. That takes a map which all jobs share and which outlives agents. Two jobs could also both bind before either listens. |
| The shim reads the running launcher's options | Not built. It may see them after the bind. |
| Decide at the start | Chosen. A job with a whole server has no training beside it, so it keeps the real ports, whatever it runs. So does one whose text asks for several nodes, or for a count that cannot be read. |

A wrong yes leaves the job as it was in 0.4. A wrong no needs part of a server, a default port, and a meeting that no shell script shows, as in Accelerate's
configuration file. `HOCKET_MEETS_OTHER_JOBS=1` is for that.

## Kept

- The `--master_port` that deepspeed gets as a job's command. Without BPF, as in the lab, two such jobs on a server would collide again.
- 29500 is not mapped to `MASTER_PORT`: a job may use both at once, and `getsockname` could not tell which was meant.
- Neighbours may bind the translated ports. Denying them would fail scripts that choose a port at random, as [with the gangs' ports](bugs/training-took-a-later-cpu-gangs-port.md). They were [closed later](bugs/neighbour-could-bind-a-jobs-own-29500.md).

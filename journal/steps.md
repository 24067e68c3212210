# Steps: running a further command inside a job

## The problem

People could not get a shell on an accelerator, or look inside a running job, and Slurm's scripts had no `srun`. All three
start a process inside an attempt that already runs, and carry its streams to somebody. Agents accept no connections,
replicas have no time to spare, and either may die at any moment. A job's processes have no credentials.

## Who starts the process

| option | why not |
| --- | --- |
| the agent | its children's pipes die with it, and the shim could not prove them gone |
| sshd, with a PAM module that adopts the session | users would need a way to every server, and each site another root service to set up |
| a server of steps inside the job, under its account | no root code would read a job's requests, which we liked. But its children would be nobody's to warn, to judge in a save or to count, and it needs our Python inside every container |
| **the task's shim** | kept. It forks a step with the function that forks the job, so account, cgroup, launcher, container, warning and proof of exit needed no second version |

Only the shim's main thread forks, and it looks for an order to stop before each fork. That is all that keeps a step from starting late.
The price is a root process that parses JSON from the job, and 2 MB more for every shim (13.8 to 16.0 MB resident).

## How the streams travel

These were judged on paper, and only the last was built.

| option | why not |
| --- | --- |
| a WebSocket through the replica, as Kubernetes has | it breaks with any of three hops, needs flow control at each, and escapes the limit that every request passes |
| the client connects to the server | laptops cannot reach servers |
| **requests that are safe to repeat, with all state in the shim** | kept. A failover is a retry, back-pressure is not asking, and revocation and rate limits apply to each keystroke |

`srun` could have gone the same way with a token for its attempt. But a job of 128 servers would hold twice the requests that one user may have
in service, and its training would block on its own output while the scheduler was away. So a job reaches its shims directly, as in Slurm. Python 3.11 has no TLS with a
pre-shared key, so each agent makes the same Ed25519 certificate from a secret that replicas derive for the attempt.

## What it costs

Three runs of `bench/run steps`, with three replicas, on a machine of 32 cores at a load of 19 to 34. Times are the range of the medians, with the
worst of all 300 in brackets. In the flood another user reads 64 steps of `yes` on the same server.

| | alone | beside the flood |
| --- | --- | --- |
| a keystroke's echo | 20 to 23 ms (38) | 97 to 99 ms (152) |
| a whole step of `true` | 60 to 74 ms (86) | 253 to 254 ms (352) |
| `status` | 3 to 5 ms (13) | 6 to 7 ms (21) |
| the shim that has the steps | 17 MiB | 76 MiB |

No agent lost its replica. Output ran at 2.7 to 3.2 MB/s through a replica, and at 56 to 75 MB/s between a job's own servers. A proxy gathers
an agent's messages for 20 ms, which would explain both the echo and, at 64 KiB a page, the first rate. An earlier run had one `true` take 265 ms.

## Under faults

Six clients ran steps that echo up to 300 KB and exit with a random code, while replicas and agents were killed, or paused for up to 7 s. In three runs of 75 s, with
75 faults in all, each of the 3,972 steps ran once and gave back every byte and its code. Partitions and lost disks were not tried.

## What we got wrong at first

- **The shim's main thread read `/proc`** to find a terminal's foreground command. A process can keep such a reader waiting, which would have put
  off the kill at its time limit. Threads do it now. We never ask the terminal for its foreground group: that id may be dead and used again, and root would signal it.
- **The order to stop was looked for once for each step.** On a loaded machine 256 forks took over 2.5 s, so some could have followed the order.
- **A fixed port for each job's shim**, 500 above its own, gave 30000: a neighbour could take it, and SGLang does by default. A job that shares its
  server then got any free port, and now gets [a Unix socket](what-a-job-can-block.md#the-steps-port).
- **A server that only waits for steps would have failed at the time limit.** With the scheduler away, that turns a script that had ended well
  into a failure. Such a task now leaves quietly, and only the first server's exit decides.
- **`srun` passing on every signal** gives each process the job's warning twice, and a second signal may cut a save short. It tells the shim's
  signal from others by the sender's process id.

## Left undone

- A client cannot attach again to a step whose last client has died. `tmux` inside the job does that.
- Steps are not listed anywhere, and not accounted for apart from their job.
- The shim's own work for a step, up to one core, is outside the job's limits, as is its copying of the log.

# Entering a container

## The problem

A job in a container must keep all that a job has: one warning signal, a save that finds its training processes, their exit
codes, `hocket exec`, its limits, and the proof that nothing is left when its slots are freed.

## Options

| option | why not |
| --- | --- |
| the runtime as root, with `--user` | a user's image name and paths would reach a root program, and its monitor leaves the job's cgroup |
| `podman run` before each process | eight containers on a server. Podman's monitor detaches, so the shim would signal both it and Podman. A save could not find the trainers, and `exec` would differ for each runtime |
| **one container that only pauses, which processes enter with `nsenter`** | kept. It is how Pyxis uses Enroot |

The entering is one more launcher before the command, so steps, shells and `exec` needed no change. All of it runs under
the job's account. Entering the mount namespace as root would also serve a setuid Apptainer, but it would put a process with
the host's privileges among mounts that a user controls.

## What we got wrong

- **`--cgroups=disabled`** looked like the way to stay in the job's cgroup. Podman refuses it with the host's process ids,
  and it needs crun, which refuses a machine with both versions of cgroups. It is not needed: the job's account
  has no right to leave its cgroup.
- **Podman keeps one helper process for each user,** which holds the namespaces of all that user's containers. It would belong
  to the first job and die with it, and give the second job the first one's `/dev/shm`. So each task has its own
  runtime folder and storage, and the user's store is only read.
- **That helper ignores the warning signal.** When a container failed to start, the job sat out its whole grace period. Now a
  job whose container has ended is killed at once.
- **A shell whose image was missing** exited with 137 and no word. The runtime's last line is now the job's reason.

## What it costs

From the order to start until the exit of a trivial command was reported, with Podman 4.3, runc and the overlay driver,
on a busy machine. The large image is 10,000 files of random bytes.

| | seconds, each run |
| --- | --- |
| no image | 0.2, 0.2, 0.2, 0.2, 0.1 |
| BusyBox, from an archive | 1.1, 0.6, 0.5, 0.5, 0.6 |
| 1 GB, in the user's own store | 4.0, 4.4, 2.7 |
| 1 GB, from an archive | 10.0, 14.3, 11.1 |

Images for training are ten to twenty times larger. Even one in the user's store is not free, probably because
`--userns=keep-id` has Podman change the owner of every file. Without that option the job would see itself as root. A cache on each server
would help, and would need rules for its size and for who may read it.

Debian 12 has neither Apptainer nor Enroot, so their few lines have never been run.

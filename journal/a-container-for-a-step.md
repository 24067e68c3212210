# A container for a step

## The problem

Of 362 public batch scripts, most of those written for clouds use `srun --container-image`. An image belonged to a job, and a job in
a container has no `srun`.

## Options

The processes enter a paused container, [as a job's do](entering-a-container.md). The question was who keeps it. Only the last option was built.

| the keeper is | why not |
| --- | --- |
| started by the step's first task | It would be part of the job, so a stop would freeze or signal the process that serves the trainer's files. |
| a step of its own | It doubles `srun`'s connections, and a step gets the job's warning too. |
| **a child of the shim, with a pipe as its input** | The shim closes the pipe when no step needs the container. That passes through any launcher of the site's, where a signal would not. |

A container that lasted as long as the job would have needed no pipe. But two steps would then share a `/tmp` that Pyxis gives each alone.
They share only the fetched images.

A common script first runs `true` with an image and a name, and then the training with that name and its mounts. No mount can be added to
a container. So other options make a new one, with the old one's files: by `podman commit`, or in a folder for the name.

Everything runs under the job's account. A test mounts root's files, with `--container-remap-root`, and can neither read nor change them.

## What we got wrong

- **A task took a starting keeper for a dead one,** in 1 of 8 steps that started at once. `kill -0` also fails while the keeper is still root's.
- **Podman took 20 s to notice a container's end.** We blamed `--rm`, and removing that changed nothing. It now runs detached.
- **Without a runtime the step was refused, but a script that went on succeeded.** Such a refusal now fails the job, as `srun`'s own do.
  A script that is sure to reach that step is refused at submission.
- **`PYXIS_` variables were dropped** if only an `#SBATCH` line named the image.

## What it costs

`srun -n2 true` in a script, alternately without and with an archive of BusyBox, at a load of 50 to 60. Large images were not timed.

| seconds | no image | a job's first image | later |
| --- | --- | --- | --- |
| Podman | 0.46, 0.46, 0.50 | 1.7 | 1.3, 1.4 |
| Apptainer, unpacking | 0.65, 0.43, 0.37 | 2.2 | 1.3, 1.2 |

Eight at once took 3.1 and 4.3 s. Podman unpacks a `.sqsh` file for each step that has no name, as Pyxis does.

## An independent check

- **Podman silently lost a named container's files.** A step with other mounts copied it while an earlier step still ran there, and no later
  step saw what that one then wrote. Such a step now fails. Apptainer and `.sqsh` files share a folder, and need no such rule.
- **A job whose step containers' files were removed failed as by its own fault.** It is now lost, as a job with an image is.
- A variable named `ours` never reached the container, since the entering shell used that name.
- **After an outage, a bulk cancellation called 63 cancelled jobs "not tried",** with the error that promises no change.
- **In a lab, `srun -w` and `-x` knew only their own server's host name.** They now read `/etc/hosts`. Names in the node lists
  would be better, but a lab's agents run outside its namespaces and could not look them up.

These held under both runtimes: a terminal and a login node's step through a site's launcher, an agent's restart, a job without GPUs,
a time limit, a signal during the start, and mounts with spaces, `*`, links or `:ro`.

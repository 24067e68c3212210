# Output files, and which process failed first

A job's output stayed on its servers, in one log for each. A job that failed on its eleventh process showed only the first
server's log, which held the other processes' complaints about their connections.

## Who writes the file

| option | what goes wrong |
| --- | --- |
| The shim opens and writes it | Root follows a user's links, and cannot write at all to most shared disks. |
| The job opens it, and hands it to the shim | Root's writes pass over disk quotas, and a disk that hangs would hang the shim. |
| The job's output is the file itself | `hocket logs`, the dashboard and the lines shown on failure would all be empty. |
| A `tee` under the job's account (chosen) | One more process for each file and process. |

`tee` is started through the site's launcher, or `--output` would be a way to write outside its sandbox. It ignores the warning
signal, since what a job says as it is stopped is often what matters.

Files are added to. Servers start at different moments, so one that emptied a shared file could erase another's lines. Only a
batch script, which is its file's one writer, empties it.

## Which process failed first

The first exit to reach the scheduler is not always the first failure. A task is reported when all its processes are gone, and
a sibling that handles SIGTERM can hold that back for the whole grace period, while another server crashes and is reported
at once. So an exit now carries the time of its first failure, and an earlier one replaces the job's reason. This rests on the
servers' clocks, but decides only what is shown and the exit code.

The job's record keeps that rank, and not its last lines, which would have cost a kilobyte or two for each failed job on every
replica. The client fetches them from the server, so they cannot be shown while that is silent.

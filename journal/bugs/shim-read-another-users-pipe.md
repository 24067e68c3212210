# A root shim read another user's pipe into a job's log

**How it showed.** A job held a neighbour's private named pipe by `O_PATH`, as its standard error, and a pipe of its own with the same inode number. At its end the shim copied the neighbour's data to its log. An independent test of the servers found it.

**The cause.** The shim knew a pipe by its inode alone, and opened it as root.

**The fix.** A pipe is known by its device too. And wherever a job chooses the file, the opening thread takes the job's account and drops its capabilities, so the kernel decides (`shim/as_the_job.py`). Reading every open of the shim found three more:

| open | what a job could do |
| --- | --- |
| a launcher's program | have a file read that lies in a folder closed to it. Only a digest left the shim |
| its taps' files | make its folder a link, and have another job's tap file opened or removed |
| a process's memory and variables | have those of its own `sudo` child read, and one byte written |

The last needs root's rights, to see into a rootless container. So it is refused for a process that has another's account and is hidden from the job.

`pidfd_getfd` was not chosen: it gives the job's own end of a pipe, and the shim needs the other.

**The cost.** The shim does not drain a pipe that only root may open, and sees no traps in a `sudo bash`.

**The tests.** `tests/agent/shim/test_as_the_job.py`.

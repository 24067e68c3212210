# Cuts that only srun sees

`--requeue` must run a script again if the network made it fail, and never after its own failure. A cut counted only if the
scheduler had lost the server too. So a cut of 4 s in a lab, at the rack or at the first server, left the job failed.

| evidence | verdict |
| --- | --- |
| `Exit.unreached` alone | No. It also names a shim that is only slow or paused, and has no date. A script's own failure would run again. |
| A shorter wait for `srun`'s reads | No, for the same reason, and more often. |
| Keepalives that end the connection | No. A request in doubt that is then refused loses its step. |
| Keepalives that end nothing, and `TCP_INFO` | Built. A kernel acknowledges whatever its processes do. |

Only the last was run. Probes begin once an answer is 1.25 s late, so a sound job sends none. Two in a row with no answer are a
cut, which by those timers takes 2.5 s to see. `srun` tells the first shim at most once a second, however wide the job, and that counts
it for 15 s. Both cuts of 4 s now get their restart, and a shim that is paused for 6 s gets none (`tests/end_to_end/test_cuts.py`).

Nobody knows which end was at fault, so no server is blamed, and the job uses one of its three restarts. That also bounds the harm
if a script fails by itself just after a cut. A brief cut within the TLS handshake of a step's start still goes unseen.

The first test hung three times by its own fault: it removed the rack's own routing rule in place of the one that cut.

## Two neighbours of this bug

- **`[ $(hostname) = $head ]` in a lab.** Its agents went by address, since they are outside the jobs' network and could not look
  names up. They now read the jobs' hosts file. Putting them in the lab's user namespace would have made each root. A real agent goes
  by its host name unless it is given `--address`. Then the list has that, since scripts connect to it, and the bug is still open.
- **A restart that only computes** cannot be told from a collective that spins: neither reads nor grows, and both use a whole core.
  Its times double with each such restart, and a job's last attempt is never ended for it.

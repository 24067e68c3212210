# Doing nothing without evidence

Four guesses were taken for facts. Each could fail a sound job, or name the wrong cause.

## Which rank failed first

A rank that loses a peer can exit before that peer. It was recognised only by Gloo's and NCCL's words. Any other was named, and its shim ended the real culprit before that could exit.

Now a failed rank ends the job at once only if it printed an error that no peer's end would cause. Otherwise the others get 3 s, and the reason names all that fail in that time.
Waiting after every crash would add 3 s to each restart, also to the usual one that has its own traceback.
`failed_rank` is still the first to exit, since `--requeue` and the count of a server's failures need one.

A culprit that takes over 3 s to exit is still ended unnamed. Tried with one that closes its socket and sleeps for 600 s: no wait is long enough, and the kernel keeps nothing of the dead victim's sockets.

## A restart that has not looped

One that only computes looks like a collective that spins: neither reads nor grows, and each uses a whole core. It was ended after 10 minutes, for free, six times, with doubling times and shifted paths.
So a job with a long compilation lost hours. Now it is shown as hung and left alone, unless a link above it has begun to drop packets.
The cost is that a restart which really hangs before its first loop waits for a person or its time limit.

## More flows

Ranks that disagree on their flows hang, and one that `ssh` starts gets no variables. The client searched a job's files for `ssh`, and missed imported modules.

| option | verdict |
| --- | --- |
| Write the job's number into each server's /etc/nccl.conf | Not built. The file is the site's, and every job and login there reads it. An agent that dies leaves it wrong, a container has its own, and Gloo reads none. |
| Wrap `ssh` in the job's `PATH` | Not built. It misses `/usr/bin/ssh` and libraries. |
| Give more flows only to ranks that Hocket is sure to start | Built. Those are a command that runs on each server, and an `srun` on all of a job's servers. |

So `mpirun`, and a script that starts its servers one by one, keep the usual flows. That costs some evenness on hashed links, and hangs nothing.

A number that a program sets itself is not seen. It was shown as a fact, and is now shown as assumed. Counting its connections would not do, since RDMA has no sockets.

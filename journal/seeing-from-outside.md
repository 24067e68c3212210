# Seeing a job from outside

## The problem

Only jobs that called the gate could be seen, their pattern had to be declared, and a flow's spine was
known only because the lab routed by Hocket's own hash. On ECMP as it really is, Hocket timed nothing.

## Whose sockets are they?

The plan was to list a job's processes and match their sockets by inode. That was never needed. A job
that spans servers has them whole, so any connection to one of its other servers is its own, or at least
loads its links. One request to `sock_diag` lists them, and needs no privilege. Counts are taken from
when the agent first saw the job, so a storage daemon's old terabytes do not swamp them.

## Sampling

| way | processor time |
| --- | --- |
| list all sockets (the kernel walks its whole table of 524,288 buckets, even for an empty namespace) | 0.4 to 0.6 ms |
| wake the event loop, and nothing else | 0.07 ms |

At 50 samples a second, listing would take 2.5% of a core, and the agent may have 2%. So the list is
read every 1 to 10 s, and only the two busiest sockets are asked for by name in between. A burst's edge
is placed inside a sample by the bytes that the sample holds, so the loop is known more finely than the
20 ms between samples.

The first version read four sockets every 12 ms, and an agent then used 1.9 to 2.1% of a core on a busy
machine. With two every 16 ms it used 1.2 to 1.6%, and the bursts that it saw did not change. Sampling
stops as soon as a job's gate is heard from.

pyroute2 can do this too. Importing its socket and conntrack classes took the agent from 29 to 38 MiB.
The three requests that Hocket makes share 60 lines of framing, so it was left out.

## Finding the loop

Autocorrelation is the usual way. It was not built: it needs NumPy in the agent, and gives a mean
period, where the planner needs each loop's compute and burst apart, because collisions stretch only
the burst. A fixed threshold on gaps would take DDP's buckets for loops. What a training job does keep
constant is its bytes. So the loop's gaps are the longest that recur and cut the traffic into equal
amounts. The tests have buckets, 15% jitter, collisions, checkpoints and traffic with no rhythm.

**A wrong guess: one server is enough.** With only rank 0 sampling, the whole loop was right, but its
division was not. Where another server's link was the slow one, rank 0 had sent its part early, and took
the wait for compute. The planner then took collisions out of the burst, and kept the false compute.

| who speaks for the job | error of the learned loop, for the same six jobs |
| --- | --- |
| rank 0 | 0.4, 1.0, 1.7, 2.5, 2.6 and 7.7% (against the loop that was asked for) |
| the server with the longest bursts | 0.2, 0.3, 0.6, 1.1, 1.2 and 1.9% (against the jobs' records) |

These are single runs on a busy machine, with other luck of the hash. This is the opposite of the rule
for gates, where the shortest burst is the true one.

A second seed then had errors of 7.1% and 2.9%, both for all-to-all jobs. The planner trusts the fastest
burst, and among sampled bursts that is the one measured worst. Half a sample is now added to it.
Then one run learned a loop of 802 ms as 694. A slow flow's acknowledgements come in lumps, so the likely
cause is that the pieces of the first bursts were reported as tiny loops, before the real gaps had
recurred. The test with buckets showed that mistake too, once it stopped skipping the first reports.
Nothing is now reported while longer pauses are too frequent to be stalls.

## Probes

A SYN with a short life, from an ordinary socket, names the spine of a connection that is yet to be made.
It cannot do so for one that exists, whose ports are taken, and if the cluster file is wrong about a rack
it opens a real connection to the job. So probes are written whole on a raw socket, with no flags. TCP
ignores them, and connection tracking does not translate them.

The lab's racks hash with policy 3 and the fields named. Policy 1 is known to make probes lie, because
veth carries the sending socket's random hash along.

Nobody lists the spines' addresses: they are numbered in their order, once all have answered. If one is
away when an agent starts, that agent reports no spines at all, which is better than wrong ones.

## Keeping flows out of the log

Asking agents again after an election would add a message from every server to the worst moment. Every
replica keeps a copy instead, and agents repeat themselves every 20 s for a replica that has just
started. A job's flows are held back from the planner until all its servers have reported.

What all this achieves is in [the results](results-on-kernel-ecmp.md).

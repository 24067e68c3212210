# A lab that needs no root and leaves nothing behind

## The problem

The lab runs etcd, replicas, agents and jobs, and a network of namespaces. An ordinary user must be
able to start it, and to reach its API from their own shell. When it ends, however it ends, nothing
may be left. That is hard because Hocket's own parts are built to survive: jobs outlive their agent,
and a store member outlives its replica.

## Where the nodes live

A user namespace has no rights over the machine's own network, so no cable can join the two.

1. Put everything inside, and relay the API's ports out. Every request and heartbeat would pass
   through a relay of ours.
2. Put each agent in its server's namespace, and relay it to the replicas. The same, for each agent.
3. Leave replicas, agents and clients on loopback, and let only jobs' processes enter the namespaces.

I built only the third. It has no relay, and real sites also keep management off the training
fabric. It cost the agent one option, `--launcher`, which real sites want anyway. Its price is that
the fabric cannot cut an agent off from the replicas. Fault tests need another way to do that.

## Who cleans up

A process group misses jobs, which have sessions of their own. A process-id namespace would kill
everything, but then the process ids in jobs' records would mean nothing outside it, and the loopback
fallback would need a second method. So one small warden process is the ancestor of everything, and a
subreaper. It reads requests from a pipe. The kernel closes that pipe however the lab dies, and the
warden then kills its descendants and deletes the folder. Each namespace is held by a sleeping child
of the warden, so the network needs no clean-up and no mounts.

## What went wrong

The first warden was stopped by closing its pipe and sending SIGTERM. The signal could arrive in the
middle of the clean-up that the closed pipe had begun, and end it. A test caught this within minutes.
But the earlier trials had by then leaked 96 emulated ranks, which I did not look for. They sent for
half an hour on the cores that I was measuring on, and I blamed the emulated job for the noise. The
warden now ignores SIGTERM, and `hocket down` also finds a lab whose warden was killed.

Running the tests as a real non-root user, with Debian's own Python, found two more faults:

- That Python refuses the curve name X25519, so no TLS connection could be made at all.
- A replica that can write neither its installation nor its home has nowhere for Numba's cache, and
  its planner dies at import.

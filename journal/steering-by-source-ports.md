# Steering by source ports

## The problem

Choosing spines is worth more than timing, and `pinned` needs a hook into the switches that nobody has.
On ECMP the sender chooses a path by its source port. A prototype had shown that source NAT to a probed
port steers an unmodified sender, but it knew the destination port beforehand. Real collective
libraries listen on ports that the kernel picks, and the hash covers those. So the choice can be made
only once the job has called `connect`, and before its SYN leaves.

## Options

| way | why not, or what it costs |
| --- | --- |
| a rule for each planned pair, made before the start | the destination port is not known, and many planned pairs never talk |
| `LD_PRELOAD`, or eBPF on `connect` | not tried: they need a compiler, or real root, which the lab lacks |
| NFQUEUE | made for this, but the kernel at hand is built without nftables' `queue` |
| drop the SYN, log it, and let TCP retry | 1,025 ms a connection, and ranks connect one peer after another |
| **drop the SYN, log it, and send it again ourselves** | 0.7 to 1.4 ms a connection (median of 15, three times; worst 8 ms), against 0.06 unsteered |

The last needs only `log` and `snat`. The rule notes each SYN in a set and drops it only once, so the
fourth way is what remains when the agent is dead or hung: a second's delay, and the hash.

## Why the rules outlive the agent

nftables can tie a table to the process that made it, so that a crash leaves nothing. That looked like
the whole answer to "leave no rule behind". But NAT ends when a namespace's last NAT chain goes. Flushing
the rules under a steered job reset its connections. So a crash of the agent would have killed jobs,
which must outlive it. The table stays as long as the job, and the next agent removes one whose job has
ended. A firewall reload could still kill a steered job, until [that was mended](bugs/firewall-reload-kills-steered-job.md).

A socket knows only its port before NAT. After a restart the agent would probe that one, and report the
wrong spine, so it asks connection tracking for the port on the wire.

## Whose connections

The first rule matched the destination alone. An independent check showed the cost: another program's
connection from port 700 lost its privileged port, as an NFS client's would, and was reset when the job
ended and the NAT went. The job's account does not tell them apart, since a single-user site has only
one, and a user may be logged in. The job's cgroup does, so it is now made before the rule. Without
cgroups, as in the lab, the agent asks the kernel for the socket's inode and looks for that among the
job's open files.

## What is not steered

The way back. It is hashed at the other rack, where only the other agent can probe, and by then the port
is chosen. That would take a conversation between agents for every connection. NCCL's senders make their
own connections, so it matters only for libraries such as gloo.

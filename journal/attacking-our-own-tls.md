# Attacking our own TLS

`scheduler/porters/guarded_tls.py` is hand-written plumbing on every port of a replica. An independent
check read it as an attacker and attacked it over loopback, and another did so once it had moved into
porters. Each figure is from one run on a busy machine.

## When the replica did its own TLS

One replica, attacked with no credentials. It began at 58 MiB.

| attack | before | after |
| --- | --- | --- |
| 15,000 connections, each with the first 9 bytes of a 128 KiB hello | 2,092 MiB, 13,786 files | 1,035 MiB, 4,114 files |
| one TLS 1.2 connection that keeps asking to renegotiate | 138 MiB and growing; `/healthz` took 4.1 s | refused |
| one connection with 400,000 TLS 1.3 key updates | `/healthz` took 7.8 s | cut off; 0.06 s |
| one connection with 500,000 records of one byte | `/healthz` took 1.6 s | cut off; 0.08 s |
| 225,000 pipelined requests, and no answer read | 60 MiB; 0.05 s | not changed |

It found no way past authentication, and no way to add threads. But a leader that is silent for 1.5 s
is deposed, so one stranger's connection was enough to cause elections.

What changed then:

- **Only TLS 1.3.** OpenSSL refuses each renegotiation with an alert, and the alerts piled up unsent.
- **At most 4,096 handshakes wait for their callers.** The longest silent is closed. We did not bound
  all handshakes and close the oldest. In a storm that would close honest agents who are waiting for
  our own threads, and they would call again, so that none might ever finish.
- **A caller with no certificate may waste 32 KiB of one read**, on bytes that give no plain text.
  Peers are exempt, because after a pause they rightly send thousands of small records at once.

## With porters

The leader of three idle replicas, on two cores, with the attacker on a third. The porter began at
27 MiB and the replica at 56 MiB. A probe asked for `/healthz` on a new connection every 50 ms, and
the time given is its worst. No attack caused an election.

First the old attacks again. The bound on handshakes is now 2,048 in each process.

| attack | API port | agents' port | peers' port |
| --- | --- | --- | --- |
| 15,000 unfinished hellos | porter 444 MiB; 0.84 s | porter 445 MiB; 0.18 s | replica 473 MiB; 0.26 s |
| 18,000 whole hellos within 6 s | porter 117 MiB; 0.41 s | porter 117 MiB; 0.10 s | replica 144 MiB; 0.10 s |
| TLS 1.2 | refused | refused | refused |
| 400,000 key updates | cut off; 0.05 s | refused; 0.01 s | refused; 0.01 s |
| 500,000 records of one byte | cut off; 0.02 s | refused; 0.01 s | refused; 0.01 s |
| 225,000 pipelined requests, unread | 1 MiB more; 0.03 s | | |

Then new ones, which worked. Memory is the porter's and then the replica's. These ran one after another
on the same processes, so it includes what earlier attacks had left.

| attack | before | after |
| --- | --- | --- |
| 500 strangers send endless bodies | 75 of 97 probes dropped; 275 and 160 MiB | none; 0.16 s; 162 and 62 MiB |
| the same, by one user | 67 of 89 dropped; 309 and 146 MiB | none; 0.12 s; 249 and 108 MiB |
| 500 strangers send bodies in chunks of one byte | 32 of 59 dropped; 3.5 s | none; 0.12 s in one run and 2.2 s in another |
| 500 strangers pipeline, and read nothing | 11 of 74 dropped | none; 0.16 s |
| 5,000 strangers pipeline while the replica is paused | 1,193 MiB, and 775 MiB once it woke | 217 and 102 MiB |
| one user, or one server, sends 400,000 key updates | 9.0 s | cut off; 0.04 s |
| 500 strangers send 1,100 key updates each, just under the limit | over 10 s | cut off; 0.06 s |
| the replica is killed while its porter is stopped | the porter lives on, holding the ports | it dies too |

- **One trunk made a flood everyone's problem.** Each tunnel had a window, but 500 windows came to far
  more than the 16 MiB at which a porter takes its replica for stuck. It then dropped every new
  caller, at the agents' port too. Now each identity has a share (`crowds.py`): so many connections,
  and so many bytes a round. We did not cut off whoever sends too much, since an honest user would
  then get unknown outcomes. Nor is it enough to pause a socket after passing its bytes on: the first
  reads of 500 sockets are already 128 MiB.
- **The bound on connections was in the wrong process.** The replica swept them once a second, so a
  paused replica bounded nothing. It is now in the porter.
- **Counting wasted bytes was too coarse.** It had to allow for an unfinished record of 16 KiB, which
  is also the size of 600 key updates. Now records are fed one at a time, and counted. Only peers are
  exempt.
- **A porter ended only when it saw its trunk close.** Now the kernel kills it with its replica.

What held: 24 clients of two users pipelined, read slowly and hung up at random for 12 s, and each of
14,694 answers was whole, and named the right user if it named one. A replica that was told to stop
did so within 2.3 s and left no process, whether its porter was stopped, starting, or holding unread
answers. Reading found no way past authentication.

## What is left

Many connections that each stay under the limits still cost processor time: 500 that sent 250 records
of one byte at a time made a probe take 0.38 s. Handshakes at the peers' port still run in the replica.
A porter that hangs is not replaced. Its callers go to other replicas, as if its own were paused.

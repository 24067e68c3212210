# Attacking our own TLS

`scheduler/threaded_tls.py` is hand-written plumbing on every port of a replica. An independent check
read it as an attacker, and then attacked one replica over loopback with no credentials. Each figure
is from one run on a busy machine. The replica began at 58 MiB.

| attack | before | after |
| --- | --- | --- |
| 15,000 connections, each with the first 9 bytes of a 128 KiB hello | 2,092 MiB, 13,786 files | 1,035 MiB, 4,114 files |
| one TLS 1.2 connection that keeps asking to renegotiate | 138 MiB and growing; `/healthz` took 4.1 s | refused |
| one connection with 400,000 TLS 1.3 key updates | `/healthz` took 7.8 s | cut off; 0.06 s |
| one connection with 500,000 records of one byte | `/healthz` took 1.6 s | cut off; 0.08 s |
| 225,000 pipelined requests, and no answer read | 60 MiB; 0.05 s | not changed |

It found no way past authentication, and no way to add threads. But a leader that is silent for 1.5 s
is deposed, so one stranger's connection was enough to cause elections.

## What changed

- **Only TLS 1.3.** OpenSSL refuses each renegotiation with an alert, and the alerts piled up unsent.
- **At most 4,096 handshakes wait for their callers.** The longest silent is closed. We did not bound
  all handshakes and close the oldest. In a storm that would close honest agents who are waiting for
  our own threads, and they would call again, so that none might ever finish.
- **A caller with no certificate may waste 32 KiB of one read**, on bytes that give no plain text.
  Peers are exempt, because after a pause they rightly send thousands of small records at once.

## What is left

Many connections that each stay under the limit still cost processor time, and a holder of a
certificate can still send key updates. The failover at 12,000 servers was not measured again.

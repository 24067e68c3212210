# Finding a bad link

**Problem.** With one spine link at a tenth of its rate, a job was 4.2 times slower and nothing named the link. A job on a dead link
was restarted onto it, and then never seen to hang. Even a link that an operator reported was not left.

## Telling slow from busy

| evidence | verdict |
| --- | --- |
| Slow bursts | They belong to the whole job, and name no link. |
| Each connection's rate while it is busy | Not built. A slow flow implicates two links, and its acknowledgements two others that nobody knows. With two racks nothing tells them apart. |
| The spread of a train of probes | Not built. At real rates it is far below the jitter of a switch's processor. |
| **How often a probe waits, against what jobs send** | Chosen. |

A probe that dies at the spine crosses one cable, there and back. A sound link has a queue only while it sends at its full rate, so the
share of probes that wait is at most its use. Use is bounded from above: a flow with an unknown path counts in full on every link, and a
job that is not measured yet counts at its servers' rate. So doubt hides a fault, and does not invent one.

| lab link | probes that waited, less 1.5 deviations | use | rate found |
| --- | --- | --- | --- |
| sound, one flow | 0.26 to 0.32 | 0.37 | |
| 10 of 100 Mbit/s | 0.56 to 0.79 | 0.09 to 0.10 | 12 to 15 |
| 25 Mbit/s, downward only | | | 39 |

A link is slow below a ratio of 0.6, twice in a row. Three jobs that slowed each other 1.5 to 3 times on a sound fabric raised no alarm
in five runs, with gates and without, and with a 6 s loop. The lowest of the 76 ratios that were logged was 1.11. The machine's load
reached 230 during two of the runs, which matters little, since the kernel times the answers.

## Getting off it

Steering chose only the direction in which a connection was opened. Gloo sends both ways, and a dead link kills a connection by its
acknowledgements too: with ten connections and one cable of four dead, a restart would succeed once in 18 times. Only the other server
can probe the way back, so the two agents now ask each other by UDP. On a pinned fabric, every peer gets a route.

An idle slow link has no queue, so nothing shows that it is mended. A finding therefore lapses, later each time.

Shifting the spines after every hang was rejected: most hangs are the job's own, and it would spoil the plan for a whole attempt.
They are shifted only after an attempt that hung before it looped.

## Results

Real DDP on four servers. The step at the end is a multiple of the usual one.

| fault | before | now | off the link after |
| --- | --- | --- | --- |
| a tenth | 4.2 | 1.00 | 23 s |
| a tenth, pinned | 4.2 | 1.00 | 21 s |
| a tenth, reported | 4.7 | 1.00 | 8 s |
| down for 2 s in 10 | 2.2 | 1.00 | 23 s |
| dead | never trains | 1.00 | 65 s, by its hang |
| a core link at a tenth; a hashed fabric with an idle rack | | 1.02; 1.01 | 25 s; 26 s |

Two emulated jobs on one pinned link at a twentieth were 4 and 6 times slower. Within 40 s both were as fast as before, with their
profiles unchanged and no server named. The link was then mended, and was back in use ten minutes after it had been found.

## What failed

- A link at a quarter was missed in one run of two. The likely cause is that both directions carried a flow, so that the use was
  counted twice. A lone job's use is now also bounded by its fastest bursts.
- That run also learned the slow link into the profile. The guard compared the burst after the allowance for collisions, not before.
- On a pinned fabric, probes follow the pins, and so saw one spine. They are now addressed to a switch beyond the spines.
- Agents set routes only for a new plan version, so new detours did nothing unless the planner happened to move the flow too.
- Just after its flows were steered off, the planner stopped a job to move it, on measurements from before. Its review is now put off.
- Checking only the cores of a server's own flows would miss a core link that is slow on the way down.
- With 128 bad cables on 100,000 servers, a scan of all jobs took 254 ms and each start 1.7 ms. With an index by rack they take 72 ms,
  once a minute, and 3 µs. The detours of a job of 16,384 servers take 2 ms, and 50 checks from it 45 ms.

## False alarms that an independent check raised

| scene, on sound links | at first | now | by what |
| --- | --- | --- | --- |
| One spine stops answering probes | It was marked dead for both racks. | no alarm | A probe that goes unanswered is followed by one that dies a hop further on. |
| The job pauses for 37 s while a server sends to another rack, as for a save | The link was marked, and the job was stopped. | no alarm | The queue may not last much longer than jobs' bursts. |
| Every spine answers two probes a second | no alarm in one run, though rounds made by hand raise one | none in those | Some cable must answer nine in ten. |
| An operator has taken out half of a rack's links | The other half could be marked too. | not marked | Both kinds count. |

The bound by bursts was at first their share of the time plus 0.1, and missed a link at a tenth in one run of two. A job's burst is its
shortest on any server: the link was blocked for 0.76 to 0.89 of the time, where bursts took 0.58 to 0.75. It is now 1.5 times the
share. Counting all the time beyond the usual compute was rejected, since a save would count too.

With a firewall that drops UDP to the servers, a slow link was still found and left (1.01), with only the way out steered.

## Where nothing probes

With `flows_seen = false` a job stayed 4.5 times slower. No link can be named there, but new connections are hashed afresh. So a job
whose bursts take three times its own record for a minute, for the same bytes, starts again in place. In one run it was at 1.00 after
one try, 75 s from the fault. That was partly luck: with two flows and four spines a try works about half the time, and with many flows
hardly ever. Hence three tries at most. A known hash and spraying give the same paths again, so nothing is tried there.

**Still open.** Traffic that [no agent counts](bugs/other-traffic-gets-a-link-blamed.md) looks like a fault if it slows jobs' bursts. A link that is slow from a job's start is learned until it is found, and
unlearned after the move. Random loss of less than about 30% is not found, nor a link at much more than half its rate.

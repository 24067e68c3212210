# Witnesses of a fault

**The problem.** A crash was put down to a cut if a shim had missed a peer's farewell and the log had a recent silence of either server.
Neither is evidence of a cut. A peer misses a farewell if it has left or is slow, and a server is silent whenever its agent restarts.
After a restart of agents on busy cores, 5 of 14 crashes blamed a sound server and ran again for free. The rule also missed real cuts that were too short for the log.

**The rule now.** The outcome is a function of the exits. Each exit carries what its own server saw, by the job's clock, and the hardware is
blamed only for what began before the first failure. A property test draws exits, and then orders, silences and new leaders, and demands one outcome.

## How a shim sees a cut

| option | verdict |
| --- | --- |
| Leave closed ports out of the missed farewells | 4 of 14 crashes were still blamed. A slow shim looks the same. |
| Ask at the end only whether a kernel answers | 0 of 14. But it has no date, so it cannot say whether the cut came before the crash. |
| A held connection with keepalives | Not built. A keepalive cannot be sent at the moment of a failure, and the connection keeps one path, which may die alone. |
| Begin a connection each second, and reset it | Built. It needs no code at the other end, so it works with a shim that is paused or of 0.4. |

Probing both neighbours took 26 to 27 µs of a core, in three runs on loopback. A probe that goes unanswered is followed by two rounds of four, on new ports and so on other paths. With one of two spines dead, all nine fail
in 0.2% of seconds. A failure triggers a probe at once, and another 0.3 s later shows who outlived it. That can add 0.3 s to the end of a gang that fails or is cancelled.

Without cgroups, steering hands every SYN to the agent, so a paused agent would have looked like a cut. The rule now spares the shims' ports.

## Real faults

Three replicas and three servers each had their own namespaces, and shared two cores with the load. A job of three ranks exchanged a byte in each
step. A cut dropped all of a server's packets, and ended 2 s after the ranks' timeout. "Busy" is three spinning processes a core.
The table counts the free restarts.

| scene, 4 times each | right | 0.4 | now |
| --- | --- | --- | --- |
| a cut, with a timeout of 0.5 s | 4 | 3 | 4 |
| a cut, with a timeout of 3 s | 4 | 3 | 4 |
| a cut on busy cores, with a timeout of 1 s | 4 | 3 | 4 |
| a power loss | 4 | 4 | 4 |
| a server paused for 9 s | 4 | 4 | 4 |
| a killed shim | 4 | 4 | 4 |
| its own crash, after all agents restart on busy cores | 0 | 0 | 0 |
| its own crash, beside a paused agent, on busy cores | 0 | 0 | 0 |
| its own crash, beside a paused shim | 0 | 0 | 0 |
| its own crash, while every replica is cut off for 28 s | 0 | 0 | 0 |
| its own crash, 3 s after a cut of 8 s | 0 | 0 | 0 |
| its own crash, and a power loss 2 s later | 0 | 4 | 0 |

In an earlier pass, which a fault of the harness cut short, 0.4 missed all three cuts. Three servers did not show its race after a restart of agents.
With six, on busy cores, the race now shows in none of 75 tries, in three runs.

## What the design lacked at first

- **A job of one server has no neighbour.** Its agent probes the replicas and relays when it cannot connect. That alone cannot tell a cut from the loss of all their machines,
  so it counts only if the epoch is the same afterwards. A failover during such a cut costs the job its free restart. The agent's dates are by its own clock.
  The cut must last 23 s, about as before: a shorter one may have parted the server only from the scheduler.
- **A server that is paused** by SIGSTOP has a kernel that answers, and 0.4 gave its job a free restart. A shim's own pause is not enough, since a shim may be paused alone.
  It counts if the agent stood still too.
- **An `srun` waits out a cut,** so its script fails after it. The script's failure is dated by that of its step.
- **A lossy link** was a finding of the scheduler's, about any link above the job's racks. Now the job's own agent must have lost probes while the job's traffic was slow.
  The first version judged the traffic as a check began. A real dead link showed that the rate lags, so the crash used a restart. It is now judged as the check ends.
  A hang is the scheduler's own order, and is still judged by its findings.
- **A shim of 0.4** watches nobody. If no exit has a sighting, a cut counts where it parted some of the job's servers from the site.

## What is left

- A cut of under 2 s can fall between probes. The test with a cut of a moment still fails. TCP and RDMA both retry for longer than that.
- A server that is seen after a crash, and is then lost, is not blamed. Its GPU may have been the cause, and its task stuck until a reboot.
  That counts only if its health check was failing when it was fenced, or the crash said that it had lost a peer.
- A script that fails over 15 s after a cut, while a monitor keeps printing, looks like one that trained on.

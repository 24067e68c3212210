# Finding a job's loop in its transfers, and timing it from outside

A tap records a job's transfers and can delay one. Everything else is the shim's: finding the loop, agreeing on it with the other servers, and keeping the gate's rule.
A prototype had shown that this can work. It had half of the rule, written again in C, and a noisy job lost 9% under it. Each of its servers chose a marker alone,
and they found each other's ranks through a shared folder. [The manual](../docs/finding-the-loop.md) describes the result.

## Where the rule lives

| option | verdict |
| --- | --- |
| The tap asks the shim at each marker | Not built. A paused shim would stop the job. |
| The tap gets a period, a shift, a slip and a first turn, and works out its turn | Built first, in `ba3a5e3d`, and replaced in `0b8f7022`. It was `release_ms` in C, again in Python for gloo, and still needed a lease. |
| The shim asks the rule in advance, and the tap gets windows of time | Chosen. The tap compares a time with a list. |

The windows come from `rule.release_ms` itself. For each of the next four turns, the earliest arrival that it would hold for that turn is found by halving. So a change of
the rule needs no change here. The loop that is under way is not yet known, so it is taken through a copy of the rule's state at each look, and through the real one when
the next marker closes it.

On made-up time, 600 bursts of a tapped job begin within 0.2 ms of those of the same job with a real `Gate`, at 0 and 3% of jitter. At 10 and 30% the two part ways, and their
whole times agree within 1%. Under five plans, four of them too long, too short or lying, no job lost 5% over 1,500 loops. `tests/agent/shim/test_marked_loops.py` has both.

One part of the rule is lost. A gate splits the wait for a turn that it gives up between two loops. After a burst there is no transfer to hold, so a tap waits all of it at once.
The mean is the same, and that one loop is longer: the longest hold seen was 742 ms, in a period of 805.

## The finder

It follows the prototype's idea: a kind of transfer after a silence of that kind. What changed:

- **One stream for each server,** and not for each process. Transfers of one kind that overlap join into a run, so nothing has to be matched by channel or number. A transfer costs about 1.3 µs.
  A search costs 0.5 ms for a dozen loops, 0.14 s for a full history of 32,768 runs, and 0.6 s for as much noise. It is held to 1% of a core.
- **Rare pauses are stalls.** Without that, a job that spends a fifth of its time on checkpoints has the time between two checkpoints for its loop.
- **No burst is a matter of contrast.** A limit on the burst's length alone would time an FSDP job whose backward pass happens to be short.
- **The ports' counters use it too.** They had a finder of their own, for one kind of transfer. Its tests pass unchanged, and a loop is now found after eight bursts, not six.

## What went wrong

- **Receives were ignored,** since they carry no bytes of the job's own. But NCCL's send to a socket ends when the kernel has the bytes. A burst that needs 287 ms on the link was learned as 200 ms,
  and its twin's as 267. With each collective lasting until its own receives end, both were 288. The next bug may have been part of the 200.
- **The burst in which the marker was taken up was cut short,** since its first buckets had come before anyone listened. It was 182 ms where the others were 330. The planner kept it as the
  fastest, and it also became the floor for hidden holds. That job got a period of 790 ms for a loop of 826, and lost 1%.
- **Two sources of loops met in the planner.** An FSDP job was learned as a loop of 22 ms, and stayed so, though its shim never reports one under 50. The counters had reported first, and the planner keeps
  the fastest burst that it has seen. The counters now wait a minute for a tapped job's shim.
- **A partial tap would have overruled `--mesh`,** since a measurement beats a declaration. A tap is now believed only if it sees half of what the ports count.
- **The gloo tap cost an HSDP job 2.3%, and an FSDP job 2.1 to 2.9%,** on a machine at twice its load. A collective cost about 0.2 ms of processor time there, half of it in PyTorch's call of a Python kernel.
  It now skips groups within a server, and needs no callback on gloo's thread for a call that is awaited.

## Agreement

Numbers could have come from NCCL's count of collectives, but stages of a pipeline share no communicator. The end of a burst is nearly one moment for all servers, so the first
server lists its last eight, and the others take the offset that most of those give. Its word goes down a tree of 16 branches.

Peers could have been gathered at the first server, but a job of 16,384 servers has some 10⁶ ranks of communicators. Each block of 64 ranks has a home instead, and a shim talks only to the
homes of its own ranks and its peers. The same homes compare counts of collectives when a job stands still. This has run on 20 servers in one process, and on 8 in a lab, and no wider.

## What was not deleted

`take_turns` has to work with the tap off, so its hooks stay. `report_traffic` and the gloo tap share their kernels and their map of ranks. It could write to a tap's file and leave the counting to
the shim, but it also has to work where there is no such folder.

## Measurements

On an idle machine, at `e14d3a58`, tapped jobs gained 1.11 (DDP), 1.03 (HSDP), 1.04 (pipeline), 1.06 (like Megatron) and 0.99 (DeepSpeed), against 1.10, 1.08, 0.99 and 1.04 by hand. Watching cost
0.2 to 0.8%, but 1.8% under HSDP and 1.3% under FSDP. That was before the tap skipped groups within a server, after which HSDP lost 0.8% on a busy machine, and before the burst at a marker's adoption was mended.

The following are from one at a load of 40 to 70 on 32 cores, with spells of 18 to 25 steps, so trust only the pattern. Each is the mean of a pair's gains.

| job | tapped | by hand |
| --- | --- | --- |
| DDP | 1.08 | 1.03 |
| HSDP | 1.04; 0.98 | 0.99; 0.99 |
| a pipeline | 1.03 | 1.01 |
| like Megatron | 1.05 | 1.06 |
| DeepSpeed | 0.99; 1.01; 0.98 | |
| real NCCL 2.28.3 with no GPU, replayed from a graph | 1.05; 1.08; 1.06 | |
| the same, overlapping its compute | 1.09; 1.03; 1.07 | |

The worst single job had 0.97. The two rows of NCCL came from a script that is not kept. Only their last runs came after the burst at a marker's adoption was mended, and there
all four loops were learned within 2%. In that lab a rank was also made to sleep: `why` named it
within 52 s, and no longer 8 s after it went on. A shim used about 1 s of processor time in 125, with its start, and 27 MB.

A tapped job's matrix agreed with its sockets for 0.996 of the bytes under HSDP and 0.978 in a pipeline, after 40 steps. After 15 steps that was 0.91 and 0.81, and 0.99 and 0.97 with strided ranks.
Most of the pipeline's last 2% lies between servers that share no group.

**DeepSpeed gains nothing, and that is not mended.** Its timed bursts take 325 to 450 ms with no rival on the link. The planner knows a burst only as the fastest seen, so it gave a period of 795 to 805 ms to a job
whose mean loop is about 840. The job gave up every third or fourth turn, until the planner's own check rested it. HSDP does the same on a busy machine, with `take_turns` too. The cure
belongs in the planner: bursts that began on their turn should count towards the jitter.

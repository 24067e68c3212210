# Pods on a running site, and in real bytes

The simulator had pods, but a scheduler and a lab refused them.

## Link numbers as a site grows

Core links are numbered after the racks', so a new rack moves them all.

- **Chosen:** one function, `layout.renumber`, maps what is stored by link to the new numbers. A
  command names a core link by its name, since a rack may be added between a request and its entry.
- Keeping room for 10,000 racks before the core links would keep every number, but each array by link
  would have millions of holes. It was not built.
- `pod_of` was first required to ascend. A rack that is added to an old pod breaks that, and so does
  an old site whose racks were numbered without regard to pods. It now has any order.

`hocket pods` changes only which racks form pods, and the core. Moving servers between racks would
also touch counters, fences and every attempt's peers, and was left out. Running jobs get a new plan
version, which tells agents their pods and drops the pins whose numbers now mean something else.

## Numbering cores by probes

Hop 2 is a spine, hop 3 a core, and hop 4 the far pod's spine.

- Numbering the far pod's spines by address, to check hop 4, was the first design. It fails on routers
  that answer from the address of the link that a probe came in by: hop 4 then has one address for
  each core, and no path is ever known. So an agent asks only whether one core shows several hop 4s.
  If none does, the model's way down is taken on trust. The lab's switches have one address each, so
  that reason is untested.
- Cores are numbered spine by spine, so one dead core leaves the other spines' known.
- A port for a given core takes about `cores` tries. Each costs one probe, at hop 3, and only the
  match costs three more. With 96 cores, an agent's 4,096 saved probes cover about 30 connections at once.

All namespaces share the secret of the kernel's hash, so spines hash other fields than racks do.
Otherwise a spine's choice would follow the rack's. Sprayed packets are redirected and lose no hop,
so only TCP is sprayed, and probes can still count switches.

## Import

Every source becomes one tree of switches. A level is a likely pod if it joins racks and is itself
joined further up. One such level is taken, and among several the operator chooses: block sizes are
often plain powers of two, with no switch behind them. Saved files that shaped the readers: `scontrol
show topoconf` prints unused plugins as `{}` and empty lists as nothing; generators write `- 2,4,8` as
one item; a `flat` topology is often the default; and clouds label nodes that have no accelerators.

100,000 servers in 250 pods import in 1.0 s of processor time from a `topology.conf`, 1.7 s from
YAML, and 4.3 s from 135 MB of nodes, each to the same file.

## Real jobs

`bench/run pods --seed N`, one run a seed, on 32 cores with a load of 50 to 95.

| seed | `placed_gain` | `gain_over_best_fit` | `timed_gain` | `timed_gain_on_ecmp` |
| --- | --- | --- | --- | --- |
| 0 | 1.34 | 1.00 | 1.08 | 1.13 |
| 1 | 1.39 | 1.00 | 1.07 | 1.09 |
| 2 | 1.34 | 1.00 | 1.07 | 1.06 |

Every job was within a pod. The placed gain is against Hocket told only of racks, in an order of
arrival that was chosen to show it. `best-fit`, told of the pods, places these jobs as well as Hocket.
The timed figures include the jobs' first steps, before their loops are known.

Earlier runs, and what they changed:

- Before the planner knew pods, seed 0 gave a `placed_gain` of 0.99. Timing made no plan, yet its
  gain read 0.95, which shows the noise of the first method.
- **The first method gave a `timed_gain` of 0.99, 1.03 and 0.93,** and 1.10, 1.10 and 0.94 on ECMP. It had
  two faults. On seeds 0 and 2 the two jobs' loops were nearly equal, so a free spell kept the offset
  that timing had left: its bursts took 262 ms, as if alone. And the placed jobs started during the
  first timed spell, whose compute rose from 407 to 430 ms. The jobs now differ by 3 to 6%, and the
  parts run in turn. It remains true that equal jobs which happen to be apart lose 2 to 5% by taking turns.
- **Seeds 1 and 2 first gave a `placed_gain` of 1.03 and 1.01,** with both larger jobs split, where seed 0
  gave 1.30. The stand-in for a planner that is slow to load chose by racks alone, and by itself made
  that same split. It now chooses pods first. The three seeds then gave 1.30, 1.30 and 1.34. The
  benchmark has since been made to wait for the real planner, which is the table above.

An independent check found the change to the timed part fair. The first method let free jobs keep
the offset that timing had found, and a spell now holds over three whole beats. The figure speaks only
of jobs whose loops differ. A new seed, 7, gave 1.07, and 1.21 on ECMP, at a load of about 55.

In a lab with 8 core switches, flows took exactly their planned cores under `probed` and `pinned`, by the links'
own counters. With two ways down from each core, steered flows still took their planned spines.

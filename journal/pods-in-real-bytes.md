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

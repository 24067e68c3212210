# One topology, with pods

Ten files worked out a link's number from `2 * spines`, so no third tier could be added. Large
sites have one, and it is their thin part.

## The design

`model/topology.py` numbers and names links, and lists those of a path. It is a view of `Cluster`,
which gained `pod_of` and `cores`, both empty on two tiers. Core links come after the racks', so no
stored number changed. Neither alternative was built:

- Storing a `Topology` inside `Cluster` needs a migration of every state, for no gain yet.
- Numbering core links first would keep their numbers when a rack is added, but move the racks'
  when a pod is. Either way, a live site with pods must renumber its marked links as it grows.

The simulator sums a tier's loads with one function, called for racks and for pods.

## Checks

- With the numbering moved, 23 decision logs were byte for byte the same: the first 700 jobs of
  seven two-tier workloads, under `hocket`, `best-fit`, `tidy` and (on two) `cassini`.
- Hocket's planner took 45.2 s over those seven before, and 43.0 s after. That is one run each on a
  crowded machine. The worst case went from 2.3 to 3.6 s.
- On 16 sites with pods, each link's load under a random all-to-all of 24 servers agreed with an
  independent flow-by-flow model to 4e-15. Each site's file loaded the same after being written.
- With pods added, the first 16 of those logs were made again, and were still the same.
- Best-fit made 93.2, 71.3 and 76.6% on three sites with pods, where an independent simulator has
  92.8, 70.9 and 76.9. On the first, `hocket` made 96.7, `tidy` 94.0, `switches` 93.3, `cassini` 93.2,
  `first-fit` 86.7 and `ideal` 98.3. Each is one run at a stride of 400.

[Planning on pods](planning-on-pods.md) is what was built on this.

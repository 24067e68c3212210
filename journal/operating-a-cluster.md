# What an operator sees

An operator needs to find a job, cancel it, see how the last day went, and see which tenant waits. None of it
may cost the replica's one thread much, and none of it may grow with what users do.

## The last day

| where to keep it | for | against |
| --- | --- | --- |
| in the log | it outlasts everything | a write every few minutes for data that can be done without, and losses to the network are not in the log |
| worked out from finished jobs | no state | they are forgotten after 78,000, a walk over them takes about 0.1 s, and they do not say when servers were out |
| in Prometheus only | nothing to build | the dashboard would need a second service |
| **in each replica's memory, passed to peers** | 288 intervals whatever the cluster's size | lost if all replicas restart at once |

A sample took 0.1 to 0.2 ms with 6,000 jobs that span servers, once a second, and a whole day is read in 0.6 ms.
Intervals are numbered by uptime, so a stepped clock cannot erase them.

Live goodput is an upper bound, since all that a job holds counts as training unless its loops show a loss to the network. The
card says so.

## Metrics by tenant

Until an operator sets up a tenant, any user may make up 100 names. Labelling the busiest tenants would bound the
series, but counters would then move between labels, and a user could push a real tenant out. So only tenants that an
operator named have labels.

Counters that are kept at each submission would make a scrape free, but add to the busiest path, and the oldest job's age
needs a search anyway. A scrape walks the queue in slices instead: 81 to 88 ms for 100,000 jobs, or 0.6% of the thread at one
scrape in 15 s. A search that finds nothing among them takes 114 to 122 ms, so a page that was slow to load waits ten times as
long before it loads again.

Waits are counted by the leader alone. A replica that starts replays the log, and would count old ones again.

## Following the deployment page

[The page](../docs/deploying.md) was followed from a new clone, with three replicas, two root agents and real accounts, each
machine being a mount namespace. There was no systemd, so the units' commands were run by hand, and the agents had no cgroups.

- The operator's first job failed, since no step had made her account. Now one does, and the error says what to do.
- `hocket doctor` exited 0 on a server, where it had checked neither the store nor the cluster. It now exits 3 if it
  skipped either, and the page names the one place where it checks both.
- It warned of a missing `psutil` on every correct install, for a check that only a lab needs.

## OpenAPI

Marking a body as required if it has a required field was wrong within minutes: an update needs one of three fields, and no
particular one. The description now asks the decoder whether it takes an empty body, and a test asks a replica.

# A planner for each pool

A real site has several generations of server. Everything in the planner assumes one width: its arrays of
slots, its unit of cost (a server's worth of training) and its promise to the first job.

## One planner or several

Teaching one planner about widths would touch every stage, and it would still need a first job for each
pool, or a full pool would hold up the rest. So each pool gets an ordinary planner, behind the same `tell`
and `decide`. A site with one pool does not go through that layer at all.

Each planner could have been given the whole cluster, with the other pools' servers marked unusable. That
needs no translation. But it takes the size of a rack, and so what is a fair place for a job, from the
cluster, and every pool would pay for all the servers. So a pool is numbered anew as a cluster of its own.
A test holds its decisions equal to those for such a cluster. The simulated hash goes by servers' numbers,
so a pool's planner treats it as unknown, as at a real site.

## Racks with two pools

Pools that share a rack share its links, and neither planner sees the other's jobs. We simulated 480 servers
in 20 racks at 4 to 1, in two equal pools, with jobs dealt between them at random. Goodput, for seeds 0 to 2:

| | one flow a pair | meshes, 8 flows a pair |
| --- | --- | --- |
| ten whole racks each | 92.1, 97.0, 98.1 | 97.1, 98.3, 98.5 |
| half of every rack, each planned for all of its links | 85.3, 92.1, 94.2 | 92.6, 92.7, 95.8 |
| **half of every rack, each planned for its part of them** | 87.7, 92.4, 93.2 | 96.1, 96.8, 98.2 |
| 40 racks of half the size, with links of half the speed | 79.2, 84.4, 86.5 | 94.4, 93.7, 96.6 |

We first gave each planner the links in full, since that is what a job gets when it is alone. It lost 4.7
points on average, and a proportional part loses 2.8, though it was a point worse in one run. The last row
shows that half a rack is a worse place for a job even with nobody beside it. How much one planner that saw
both pools would win back was not measured. This is also the worst layout: every rack is mixed.

## Quotas

A quota spans the pools, and each planner knows only its own jobs. Before it decides it is told an allowance.

- *The quota less what is held elsewhere* lets a stream of small jobs in one pool starve a large one in
  another, and takes away a first job's latest start. The test of hostile streams catches that.
- *Every waiting job claims its part, in order*, as within a pool. Then a hundred jobs that wait for a full
  pool tie up the whole quota, while another pool stands idle.
- **Against other pools, only a tenant's first job in each pool claims**, and any that has a promise. We first
  applied that to a pool's own jobs too. In 1 of 150 random streams, a job of a lower priority in the other
  pool then claimed ahead of a pool's second job, which lost its latest start.

## Exclusions

The planner already kept a job off servers that it *avoids*, so exclusions use the same path. Making them
hard was the small part. A list of eight servers for five minutes can harm nobody, but a list of a thousand
for ever could stop the queue in three ways:

1. **The promise counted servers, and did not ask which.** With an overdue first job that had none to spare,
   nothing could start, even on idle servers that it excluded. Now those are open to all.
2. **Thirty jobs stand for all of their size.** Thirty that cannot start would hide the rest. Jobs with
   exclusions now wait in lines of their own user.
3. **A job that is pinned to one server** behind its user's endless job stays first for ever, at the price of
   two accelerators. Small jobs flowed past it, but in a test a large one had not started after ten hours.
   Letting another job be the head did not help, probably because the pinned job has the strongest claim too.
   So a job that excludes more than half of its pool is never first. To block the queue, a user must now
   hold or ask for half of the pool, which was always enough for a job without a limit to do harm.

A job carries its list as text, and the planner resolves it. The log stays small, and a server that is removed
and added again under its name stays excluded. Reading a list took 12 ms at worst, and takes about 1 ms now.

On 1,200 servers, a user with 3,000 waiting jobs that each exclude a thousand servers adds 13 to 16 ms to
everybody's starts, and three such users 39 to 65 ms.

Without exclusions the planner decides as before: 15 simulated runs had the same events, byte for byte.

# The real order of ranks

torchrun's c10d rendezvous ignores `--node-rank`, and sorts servers by the text of their addresses. A job
planned on servers 2, 1, 3 ran on 1, 2, 3. The planner then priced and timed flows that did not exist, and
`report_traffic` gave up. An independent check simulated that at 2.2 points of goodput, and found c10d in
116 of 119 public scripts with a launcher.

## Steering it

In torch 2.13 the address is `--local-addr`, else `PET_LOCAL_ADDR`, else the host's full name. Only that of
rank 0 is ever connected to: it becomes `MASTER_ADDR`. The last two options were built.

| option | judgement |
| --- | --- |
| Always plan in ascending order | It gives up `placed_gain`, which comes from the order alone. |
| `HEAD` on the first server, and `HEAD~00001` and so on elsewhere | It worked in one trial, but is unsound. Those names resolve nowhere. Any rendezvous without the first server, such as `srun torchrun --standalone check.py`, gets one as `MASTER_ADDR`. |
| A plugin for torchrun, or `sitecustomize`, that changes the sort | It would also cover `--local-addr` and IPv6. But it patches private classes, and rests on a `PYTHONPATH` that scripts and images replace. |
| IPv4 in octal, with more or fewer leading zeros | They sort before the plain form, so the usual `MASTER_ADDR` would be odd, and a library that reads it as decimal would reach another host. |
| Spellings of the IPv4-mapped IPv6 address, such as `::FFfF:10.0.0.7` | There are 41,872, and up to 5,457 servers the first keeps its plain address. Any other rank 0 gets colons in `MASTER_ADDR`, and an independent check saw `tcp://$MASTER_ADDR:$MASTER_PORT` fail so. That would hit every job of 16,384 servers. It also needs IPv6 sockets. |
| **Hexadecimal IPv4, such as `0X00a.0.0.7`** | POSIX defines it for `inet_addr`, and so for `getaddrinfo`. It needs no resolver and no IPv6, fits in a URL, and cannot be misread as decimal. |

Hexadecimal has since [given way to the mapped spellings](bugs/master-addr-in-hexadecimal.md). Its first byte has 120 spellings within the 63 letters that Python allows, and the other three, as one number,
have 165. That orders 19,800 servers. Above 120, their first bytes must be equal. Servers whose names
already sort as planned keep those.

- **Sites reached by name:** the name is looked up. Debian maps a server's own name to 127.0.1.1, so in that
  case the source address of its route to a neighbour is used. Tested with a stand-in resolver only.
- **What it costs:** these spellings sort before any plain address, so the first server's is odd too. Unsteered, torchrun
  gives a host name there, so programs already resolve it. torch 2.1.2 and 2.13 (`tcp://`, Gloo), Accelerate, JAX and ZeroMQ
  connected. grpcio did not, until it was given `GRPC_DNS_RESOLVER=native`. Other resolvers than glibc's were not tried.
- **Not steered:** a job's own `--local-addr`, and servers without IPv4. A torch without `--local-addr` ignores the variable.

## Planning for what cannot be steered

With `sorted_ranks` the planner lays the chosen servers out by name, and prices and times that order. The
client sets it if the command or a script has `--local-addr`, or pipes host names to `sort`. Text is good
enough here, since a wrong yes only costs freedom. The planner knows names and not addresses, so a job that
sorts addresses is planned rightly only where both sort alike.

Slurm's variables and `scontrol show hostnames` list servers in the planned order. So scripts that use
`SLURM_NODEID` or `SLURM_PROCID` (Accelerate's `--machine_rank`, Lightning, JAX) need nothing.

## Reporting in any order

`report_traffic` took a rank's server to be `rank // per_server`. Worse than giving up, a server that
happened to keep its place reported the wrong destinations. An all-gather would be exact, but hangs unless
every rank reports. So each rank writes its server to PyTorch's store, and reads those of its destinations
without waiting: one for a ring. Until a peer has written, it is guessed, which can misplace a job's first
collective or two. With six ranks dealt to three servers as 2, 0, 1, 2, 0, 1, every kind of collective agrees with the
sockets' counters to at least 0.98.

## The lab's host names

Each server has a UTS namespace, and its address as its host name. A name such as `server3` would need its
own `/etc/hosts`, and so a mount namespace, which would hide the job's private `/dev/shm`.

## In real bytes

`bench/run mesh` now launches batch scripts with srun, torchrun and c10d. Second runs were placed in orders such
as 1 2 4 6 0 3 7 5. The machine had 32 cores, and was busy with other work.

| seed | load, at start and end | `matrix_right` | `placed_gain` | `timed_gain` |
| --- | --- | --- | --- | --- |
| 0 | 11, 21 | 0.98 | 1.55 | 1.05 |
| 1, planner not yet compiled | 26, 44 | 0.98 | 1.46 | 1.00 |
| 2, planner not yet compiled | 84, 118 | 0.98 | **1.10** | 1.02 |
| 2 | 94, 125 | 0.98 | 1.53 | 1.01 |

In the miss, both HSDP jobs were placed in ascending order, as best-fit does while the planner compiles. That is
the likely cause, though the replica's log was not kept. With plain commands, the previous release had a `timed_gain` of 1.05 on seed 0. In the run of seed 0
above, three of the six jobs collided from their start and were never timed.

That is no fault of the launcher: at a load of about 140, the previous release left the same three free. Their loops are about
549, 562 and 585 ms. The planner expects collisions by chance to cost them 5%, and one period for all, of an estimated 612 ms, no less.

| one run each | free steps, ms | was it right to leave them free? |
| --- | --- | --- |
| srun and c10d | 588, 611, 632 | Yes: they drifted, as the planner assumes. The other three soon ran free too, and `timed_gain` was 1.00. |
| the previous release | 681, 681, 681 | No: collisions locked them in step, and turns might have gained 11%. |

The planner never corrects its estimate of running free by what free jobs report. That is still open.

## An independent check, at 331622c2

| seed | load, at start and end | `matrix_right` | `placed_gain` | `timed_gain` | jobs that took turns, of six |
| --- | --- | --- | --- | --- | --- |
| 0 | 101, 117, and 250 between | 0.98 | 1.51 | 1.05 | three, every 578 ms, with holds of 12 to 40 ms a loop |
| 1 | 100, 107, and 190 between | 0.98 | 1.49 | 1.05 | five, and later all, with holds of 14 to 31 ms at the end |

**No job of that benchmark has both an unusual order and turns.** Those that take turns have two servers in ascending order, and those in other orders run alone.
So three of its DDP scripts, of three servers each, were made to share two racks' links. They were planned on 6 0 7, 9 1 8 and 10 2 11. Their workers'
`GROUP_RANK` showed just those orders, and each reported its ring.

| seed | load | turns | `timed_gain` |
| --- | --- | --- | --- |
| 0 | 177, 107 | Holds averaged 14 to 30 ms in the first spell, by whose end they ran free, with a jitter of 5%. They stayed free, though they lost 8 to 16%. | 0.96 |
| 1 | 107, 192 | Every 580 ms through the first spell, with holds of 19 to 46 ms, and steps of 595 ms against 610 when free. They ended the last spell free. | 0.99 |

So such jobs do take turns, but at this load that gained nothing.

**In a container.** `hocket submit --image ... -- torchrun` ran under Podman, as an ordinary user, on two servers on loopback with two workers each. Python and PyTorch
were mounted into an image of BusyBox. The planned addresses ended in .9 and .10, which sort the other way.

| rendezvous | runs | result |
| --- | --- | --- |
| static | 2 | One world of four, in the planned order, with every rank inside the image. |
| c10d | 2 | The same. |
| c10d, with `PET_LOCAL_ADDR` overwritten by the plain address, as a control | 3 | Two succeeded, and the one whose second log was read had its servers reversed. The first, at a load of 200, started no worker in 51 s, and Hocket failed it. The cause was not found. |

## The stand-in did not sort

The lab's test of a job with its own `--local-addr` failed in 3 of 6 runs: the plan was 2, 3, 1, and the job ran as 1, 2, 3.
An independent check found that the stand-in, which starts jobs while the planner loads, ignored `sorted_ranks`.
Both now use `Cluster.by_name`. The lab's test is unchanged, and a test of the stand-in alone has no race.

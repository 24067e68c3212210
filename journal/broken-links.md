# Broken links between replicas

## The problem

An independent check cut the link between replicas 0 and 2, and rebooted 1. The store stayed down until
the link was healed, 4 times of 4, and `hocket store vouch` hung. Every disk was there, and replica 1
reached both others.

Each supervisor counted only the members that answered it. So 0 and 2 each waited for the other. With
the operator's word they went on to found a generation, but drew up three different lists of who takes
part, and no list got every pledge. The model had not shown it: it lost single answers, but no link
stayed broken. The fault schedule `broken-links` showed the outage 3 times of 3.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| One member proposes the list, and the others pledge to it | With five members, there may be none that reaches all. It is also a new protocol to prove safe. |
| When a member does not answer, ask another to ask it | Timeouts nest, and a chain of five needs four levels. |
| Found on any majority that reaches each other | That is `trust_disks`, and gives up P10. |
| **Each member passes on what it has heard** | Chosen. Safety never rested on a view being fresh, so the founding rules stay as they were. |

Three details were needed. Without any one of them the model's tests fail:

- **A link counts only if it works both ways.** Otherwise the rest wait for a member that cannot hear
  them. It costs a restarted replica up to one more of its peers' looks, half a second.
- **Seeds and joins go through a neighbour.** Every member that has founded offers the seed, so it
  travels along a chain.
- **Members that all run may still elect nobody.** In a star only the hub reaches a majority, and Raft
  will not elect it if it is behind. After 30 s they stop and found a generation, in which all are level.

## What was checked

The model now has links, and a leader that needs the whole log and a majority of neighbours. It plays all
64 graphs of three members, one-way links included, and all 34 shapes of five, with directions drawn at
random. The store must come back whenever all members are connected, or, with somebody's word, a majority
that has its disks. Other runs break and heal links at random, amid crashes and rolled-back disks.
`MODEL_SEEDS=1500` lost no write, and every run healed.

The changed model is as sharp as before. Of 500 runs with a false word, it caught 11 before, 13 now, and
16 with links that break. It has a blind spot, and had it before: a founder that waits only for its own
pledge lost no write in 1,500 runs. `test_rules.py` checks that rule directly.

With real etcd in network namespaces, `broken-links` passed 8 times of 8 and `one-way-links` 4 of 4, half
of them with five replicas.

## Left out

- A replica that does not reach etcd's leader cannot catch up, or vote, until the link is mended or the
  lead moves. Its status says that a link is broken. Nothing moves the lead for its sake.
  (That was [mended later](bugs/stranded-learner.md).)
- Replicas that are joined only by one-way links stay down.

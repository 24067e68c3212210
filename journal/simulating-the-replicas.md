# Simulating the replicas, shell and all

## The problem

The state machine is pure and easy to test. But most ways to break a promise lie around it: in
elections, retries, forwarding and catching up.

## Options

One way is to write those parts as state machines too, with an event for every reply and timeout.
The other is to keep them as short coroutines and simulate what is under them. The second was built.
Each node gets its own asyncio loop of about 50 lines, all on one simulated clock. A pause is a loop
that is not run. The store, the network, the planner's process and the clock are arguments of
`Replica`, so the code under test is the code that ships. The agents are the real state machine with
pretended processes.

Not simulated: etcd itself, TLS, HTTP, restores and the real planner (it is best-fit, with new plans
and crashes at random). `bench/run faults` and the end-to-end tests cover those.

## Results

`bench/run simulation`, 5,000 seeds: 79,714 faults, 22,326 epochs, 175,339 acknowledged jobs, 328,139
ranks started, and no violation. A seed takes about half a second. After the stricter checks and the
fixes below, 3,000 seeds: 47,971 faults, 106,320 acknowledged jobs, and no violation.

The first 200 seeds found one fault, in seed 136. An agent that had not yet registered heard an old
desired state again, named the wrong incarnation to replace, and was never corrected, because a
replica sent the desired state only when it changed. TCP would not have replayed it. But waiting for
ever is a poor answer to being wrong, so a replica now says it again on the next ping.

Six planted bugs are each caught in `make test`: an append with no guard, slots freed on silence,
jobs stopped on silence, reads with no barrier, any boot allowed to register, and an empty disk trusted.

## What it missed

An independent review found that any job that ended as failed was excused. So was any refusal: the
simulation stepped the leader's clock, saw submissions refused for it, and passed. Now a failure
needs a cause, and a refusal must be of a kind that ends with its fault.

It checks progress only after healing. Reading the code again showed a cut that it could not flag: a
leader that reaches the store but no other replica went on leading for ever, and the other two
refused all writes. Now a follower stands when most replicas cannot reach the leader. A test holds
five lasting cuts, and counts the elections.

Feeding the real planner extreme but legal jobs found two more.

- A time limit near zero crashed it, in 76 of 400 random runs. The job would have crashed every new
  planner too, so one user could have stopped the cluster. Limits under 0.1 s are now refused. More
  to the point, a planner that dies three times is replaced by best-fit for some minutes.
- Pinning every flow of a 512-server all-to-all job made a decision of 2 MB, which etcd would refuse.
  The leader would have offered it for ever. A plan is now cut to 20,000 pins.

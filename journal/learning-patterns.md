# Placing a job whose pattern nobody declared

## The problem

A ring wants its ranks in order, a grid wants them a column at a time, and an all-to-all job wants to
be spread thinly. The wrong choice can halve a job's speed, and it cannot be changed once the job runs.
The first version assumed a ring, and under an unknown hash knew nothing of where running jobs sent.

## Chances, not a guess

A job's pattern is a few chances. Racks, rank order and spines are chosen for the least expected loss.

- **Under `probed` routing hedging is nearly free.** Ranks are laid by columns, and the flows of every
  likely pattern get spines of their own. Jobs lose 0.1 point to their own links at the reference site.
- **Under an unknown hash it is not.** A ring laid by columns crosses each rack's links several times,
  and collides with itself. So the likeliest pattern usually wins, and the job is spread a little more
  thinly. That still loses 1.1 points at the reference site, and 7 on Theta's log. A handful of jobs
  make most of it: the first of their recipe, with 64 servers or more. Only a stop mends those.

## Who to ask

We began with the recipe and the site. On Theta's log one user then submitted a dozen jobs of 128
servers, each with a recipe of its own, and each was hedged as if nothing were known. So a user's last
jobs of the same size are asked too. In generated workloads those say nothing, so how far to trust each
source is learned, by one step of expectation-maximisation for each job.

That trust was at first one number for the site. A review showed that one user could teach it that
recipes mean nothing, and so spoil everybody's. It is now kept for each user.

A job that fills its own links is measured at the rate that they allow. One that wanted 283 Gbit/s was
remembered at 105, so it looked harmless, and its successors were packed as tightly. Now a rate near
the links' limit is taken as a bound from below.

## Spines

The collision model was rewritten so that one piece of arithmetic serves every routing. A rack's traffic
is the states of its four heaviest senders, exactly, and a new job's hashed flows are a binomial over
its links. Running jobs are on the links that they were seen to take.

In the workload format a pair of servers always hashes to one spine, so a planner could learn the whole
hash by watching. We did not, since on real ECMP the next job's ports differ.

**Timing on measured spines earns little at the reference site:** -0.3 to +0.2 point, which is noise.
Placement leaves 0.1 point of collisions to time. On Theta's log, where every job spans racks, it earns
1.4 to 2.4. Having two large jobs take turns on the same racks gets no rule of its own. The placer prices
it, and seldom finds two whose loops fit.

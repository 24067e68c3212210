# Fencing a rack

[Automatic fencing](fencing-without-a-person.md) left alone a whole rack, three servers that fell silent together, and a drained one, since each may only
be cut off. So a job that lost a rack waited for a person, although the power command answered. A dead rack and a cut-off one look alike, and a lease
would rest on clocks. Three rules need neither.

| the server | is switched off because | limits |
| --- | --- | --- |
| shows as off | it has no live job to guard | none |
| is on, and each of its jobs has stalled on all its heard servers | those jobs are lost anyway | count racks |
| has a controller that died with the rack | the rack's feed shows as off, or the second row holds for all of it | likewise |

Each still needs an order in the log, then `off`, then `status`. A feed's order is on every server of the rack, idle ones and those added later too,
since a late command would kill their new jobs.

## Results

Real DDP over gloo on four servers, of which two are in the rack. One run each, on a machine with a load of about 45.

| | before | the attempt ends | it trains again |
| --- | --- | --- | --- |
| the rack loses its power | it waits for a person | 47 s | **53 s** |
| its switch dies | likewise | 70 s | **76 s** |

A single dead server took 51 s, as before. The second row waits for 40 s of stall and 15 s of confirmation. In both, 11 s go to ending the ranks that are left. The simulator now takes 70 s for a rack,
in place of 600 s to fail and 1,800 s to be fenced.

In the fault run, three new schedules kill or stop the leader at the power command. With four older ones they made 19 power-offs and no violation.
`bench/run simulation --racks` does the same on simulated time, and catches four planted bugs.

## What the first design got wrong

- **"Off lifts every limit" trusts the status alone.** A wrapper whose status branch has a syntax error exits with 2, which means off. If its `off` works,
  it would switch off a whole partitioned site, and confirm each. So the command must first show a server that is heard as on.
  That server changes with each round, or one broken controller would block all fences.
- **The rule for stalls with no limit** would switch off thousands of servers when a core switch fails, and Hocket switches none on. With the old limits
  it would never reach a rack of 25. So the same two settings count racks here.
- **A stall does not last.** Once the first server is fenced, the other ranks are ended, and stop reporting it. A leader that took over then would have left
  the rest of the rack for ever. So an attempt that has failed for a lost server counts as stalled.
- **One order for each replica.** A server's own order replaced its rack's, and was closed while the feed's command could still act. They are now apart.
- **Judging a silent server read every server,** twice, each second. Counters by rack and an index of the fenced replace that. That was not enough:
  on 100,000 servers, a sweep took 5.2 s with 4,000 silent under one job, and 11 s with 16,000. Crowds are now left out first, and it takes 14 and 52 ms.
- **One queue for all questions to the command** would have put an operator's fence behind thousands of controllers that do not answer. There are four.

## What still waits for a person

A rack that is on and only cut off, if a job lies wholly inside it, or if its ranks elsewhere crash before they have stalled for 40 s. Taking a crash for a
stall would cover NCCL's quick errors. It was left out, since a job's own bug during a cut of the management network would then switch off a sound rack.

## `hocket fence`

It probed its servers in turn, for 0.5 s each. One request now probes all at once, and fences all or none: an operator who is wrong about one server may
be wrong about the rest.

## A wrong workload

The first workload of the simulation failed 2 seeds of 200 for want of progress. Both were still running jobs at the deadline: about ten jobs of 40 s that each take
most of the cluster, with two restarts, do not fit into 600 s. It now has three long jobs. Those 200 seeds had 169 power-offs, 124 lost leaders, and no wrong fence. With the new workload, 400 seeds had 342 power-offs (165 of feeds), 237 lost leaders, and no violation.

An independent check ran a heavy workload like the first again, with 2,400 s in place of 600 for its jobs: no violation in 110 seeds, with 94 power-offs. The checks for a wrong fence are the same in both.

## What an independent check found

- **A feed was believed against the servers' own controllers.** With the wrong outlet, or a second supply, a rack that was only cut off was fenced while its jobs ran.
  Its busy servers are now asked after the feed's `status`, for 5 s at most, and one that shows as on stops the fence. An operator's `--rack` had the same hole.
- **A lone server's "off" was not tested on a heard one,** yet it lifted the hourly limit. Fence agents do nothing for `off` if they take a server for off, so a wrong status also
  passed the confirmation. A command that shows a heard server as off now fences nothing. If it cannot say, the limits hold.
- **A job that was loading its checkpoint counted as stalled,** so a cut of the agents' network could switch its rack off. It now has the same time as before a restart for a hang.
- **The limits did not fit a large site.** By arithmetic, 100,000 servers have 18 faults an hour, against a limit of 6, and a third of them come within two minutes of two others.
  A server that hangs while it is on would often have waited for a person. The defaults now grow with the site, to 10 at once and 50 an hour there.
- **`hocket server reclaim` freed one server of a rack's order,** and so took 128 commands.
- **A crowd stalled the leader.** Each silent server had a task, each rack read every server, and each drained server read every silence. A sweep now surveys the silences once, and
  starts at most 64 questions, the longest waiting first.

| the first sweep, with 100,096 servers in racks of 128, and 2,300 fenced | processor time before | after |
| --- | --- | --- |
| one rack is silent | 0.04 s | 0.003 s |
| half the site | 2.1 s | 0.04 s |
| the same, with feeds | 3.8 s | 0.05 s |
| a drained pod of 3,072 | 7.7 s | 0.01 s |
| 16,000, and later one rack | 0.8 s | 0.02 s |

# A paused agent failed a gang that was starting

A job of two servers was placed just after one agent was paused. One task started, and after 15 s the job was stopped
and failed for good.

Each task began as soon as its own agent heard of it, and a gang that had begun in part was given up after 15 s of one
server's silence.

A gang now starts in two phases (`core/attempts/standby.py`). Its agents first say whether they could start, and all are told
to once all are ready. Until then silence, unreadiness, a reboot or a fence sends the job back to the queue, with no
restart used. After that it waits for an agent that is away, or that has just come back and is checking its health.
Waiting alone would not do, since a real job gives up on its peers after some minutes; that is now left only for an
agent that goes away between its own word and the order. A gang's start costs one more report from each server, and
one more round through the log. A review found that `srun` gave up on such an agent's server after two minutes, so a
command that runs once now starts after its other tasks, which costs it another round. Nor does an agent count as ready
on a report that waited through an outage, or on its predecessor's. `Launch`, `Status`, the stored `Task` and the audit file each have a new field, so an
older agent cannot start gangs.

`tests/scheduler/core/test_standby.py`, above all `test_half_a_gang_waits_for_an_agent_that_is_away`. The checkers of
the fault run and of the simulation no longer excuse a failure by silence. The schedule `gang-on-standby` aims at the
first phase. Both checkers let a withdrawn attempt go uncounted only if a fault could have kept one of its agents from
being ready.

"""A relay: holds many agents' connections, answers their pings, and merges their telemetry.

It keeps nothing that its agents and its home, a replica, would not tell it again, and it decides
nothing. Orders pass through unread, so an agent judges their epochs itself. The home is told each
agent's credentials, and judges those. The log names the relay, so a new home costs no entry.

A relay keeps and takes agents while all replicas are away, and then brings them to a new home at
that home's pace. But it must never hide a server, or make a dead one seem alive:

- It closes an agent's connection when that falls silent, and tells its home.
- It cannot tell an outage from a cut of its own, but its agents can. While it has no home it has a
  few *scouts* try their other doors each second. If one opens, and it has been without a home for
  `OUT_OF_TOUCH_S`, it closes all connections, and takes none until it has a home. The agents go to
  their other relay, or to a replica.
- It also closes all connections after a pause of that length, before it reads any.
- It repeats an agent's status to a new home, or vouches for it to a new leader, only if it has just
  heard that agent.
"""

"""A relay: holds many agents' connections, answers their pings, and merges their telemetry.

It keeps nothing that its agents and its home, a replica, would not tell it again, and it decides
nothing. Orders pass through unread, so an agent judges their epochs itself. The home is told each
agent's credentials, and judges those. The log names the relay, so a new home costs no entry.

A relay must never hide a server, or make a dead one seem alive:

- It closes an agent's connection when that falls silent, and tells its home.
- When it has been without a home for `OUT_OF_TOUCH_S`, pauses included, it closes all connections
  and takes none. The agents go to their other relay, or to a replica.
- It repeats an agent's status to a new home only if it has just heard that agent.
"""

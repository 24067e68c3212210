# Reporting a shutdown

**The problem.** systemd stops the agent before the unit that ends the jobs, since the agent needs that unit's cgroup to start. So the jobs ended in order with nobody to say so, and waited for a fence beside idle servers.

| option | verdict |
| --- | --- |
| Turn the units' order round | The agent must then wait for its cgroup at each start, and be told to take no jobs while the others end. |
| End the jobs from the agent, on SIGTERM | It must ask systemd why it is stopped. An agent that is down at the shutdown reports nothing. |
| Run the agent once more, after the jobs have ended | Built. It needs no change of the units, and reads the ends from the disk as after a reboot. |

Only the last was run. Each agent notes its command, folder and variables beside its launch table. The last one starts nothing, hands back any launch that has not begun,
and leaves once the log has no task of its server. If it reaches no replica within 10 s, the server is silent as before.

# A reload of the firewall killed a steered job

Under `probed` routing, `nft flush ruleset` on a server reset the job's connections, and the job failed.

The kernel stops translating ports when the last NAT chain has gone, and the agent's chain was in a table that anybody
may flush.

Before it steers a job, the agent makes a second table with an idle NAT chain. It is owned by a netlink socket, so a
flush spares it. The task's shim keeps that socket until the job has ended, so it outlives agents too. After a flush,
new connections go by the hash. Steering now needs Linux 5.12, and a job on an older kernel runs unsteered.

`tests/agent/network/test_steering.py`: `test_steered_connections_outlive_a_reload_of_the_firewall_with_no_agent`.

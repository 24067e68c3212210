# A training could take the `MASTER_PORT` of a later CPU gang

**How it showed.** By reading, after CPU jobs had been kept from the trainings' ports.

**The cause.** A training was kept only from the ports of gangs that were there as it started.

**The fix.** When a CPU gang comes to a server, its trainings lose all the gangs' ports but their own. If the port is in use already, the gang
is handed back unstarted, and avoids that server for five minutes.

**What was ruled out.** To close those 128 ports to every training would fail an eighth of the scripts that choose `29500 + RANDOM % 1000`,
also on sites with no CPU gang. Ports of their own for CPU gangs would need new rules in sites' firewalls.

**The test.** `test_a_training_cannot_take_the_port_of_a_later_cpu_gang` in `tests/agent/test_inheritance.py`.

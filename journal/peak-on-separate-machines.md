# A full site on separate machines

## The question

On one machine of 32 cores, the 100,000 agents and 12 relays take most of the cores, and the leader waited for a core 10 to 40% of the time.
Those runs cannot say whether the scheduler or the machine is the limit. How do the scenes that collapsed release 0.5 go now,
with real TLS connections, and with replicas that have their own cores?

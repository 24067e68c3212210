# An outage let a late launch into a maintenance

An independent test of the core found it. A job was placed just before all replicas went down, and started once they were back.

Its delay was measured in uptime, which had stood still. Dates now count too. The first entry after the outage calls the launch off, since the agent
would have its order before the leader's next look at the calendar.

`tests/scheduler/core/test_time_in_an_outage.py`.

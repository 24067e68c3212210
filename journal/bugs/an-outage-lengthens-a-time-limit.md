# An outage lengthened a time limit

An independent test of the core found it. A stoppable job with a limit of 40 s ran for 66, and the calendar named jobs that would end in time.

What an attempt had run in an outage counted only towards its usage. It now moves the start of its limit too. A shim's age also has its wait for the
job's other servers, so an outage from before the last start was heard of is left out, in the job's favour.

`tests/scheduler/core/test_time_in_an_outage.py`.

# A revocation failed a gang that had just begun

The manual admitted it. A gang that had been told to start, but had not been seen to, was stopped outright. One of which any task had been
seen was left alone, so a batch script could still begin after the revocation.

Both are now called off as for the calendar: each agent refuses its task unless it has begun. The gang runs if all had, and is held otherwise.

`tests/scheduler/core/test_revoked_jobs.py`: the last two tests.

# Each borrower's start read the whole site

Found by an independent test of the system's limits. On 100,000 servers, 31,000 evicted borrowers took about 200 s to start again, while their servers stood idle.

For each start the planner went over all servers and sorted the front of the borrowers' queue, and a call made only eight.

A call now reads both once, and makes up to 1,024 starts. An owner that comes meanwhile waits until the replica has taken those. See [lending in bulk](../lending-in-bulk.md).

`tests/planner/test_lending_in_bulk.py`.

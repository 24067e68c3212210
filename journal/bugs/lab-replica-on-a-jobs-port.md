# A lab's replica could take a job's port

Found by reading the tests for shared ports, and not seen in a run. A lab on loopback drew its replicas' ports from 10000 to 32000. Those of jobs
begin at 29500, and PyTorch binds its port on every address, so it would have failed there. Replicas now stay below 29000, as
`tests/site/test_local_ports.py` checks.

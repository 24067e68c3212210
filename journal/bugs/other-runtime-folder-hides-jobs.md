# An agent with other folders did not see the last one's jobs

An agent was started with another `--data` and another `--runtime` folder while a job ran. It registered without that
job, and so offered its slots.

It knew of other agents' jobs only by the launch tables in its own runtime folder.

A shim's orders now name its site and server. A new agent looks at every shim on the machine, and does not register
while one of its own site and server still has a job. That costs one more scan of `/proc` at its start. A job whose shim
has died, or that is of another site, is still seen only through the runtime folder.

`tests/agent/executor/test_ownership.py`: `test_an_agent_with_another_data_folder_waits_for_the_jobs_of_the_last`, with
`another` runtime folder.

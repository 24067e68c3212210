# A fence disregarded the power command

On a site with `fencing.toml`, `hocket fence` freed a server whose agent was dead and whose power was on. Its job
restarted beside itself.

The route asked only whether the agent answered.

It now asks the power command for the status, and refuses a server that is on. A slow command gives `retry_later`, and
its answer is kept for the next try. If the command fails, as when a server's controller has lost power with it, the
operator's word stands. A fence costs one run of the command, and up to `timeout_s` if that hangs. That is for each
server in turn, so a rack whose controllers are all dead is fenced faster by one `hocket fence` for each server, side by side.

`tests/scheduler/agents/test_fences.py`: `test_a_server_is_not_fenced_while_its_power_command_says_that_it_is_on`.

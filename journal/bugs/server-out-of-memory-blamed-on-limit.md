# A kill for the whole server's lack of memory was blamed on the job's limit

A review found it in the code: the job's reason named its limit and `--memory`, though it had stayed within that.

The kernel's count of kills in a cgroup includes those for the whole machine, and the shim read nothing else.

The shim now also reads whether the cgroup ever reached its limit, and if not the reason says that the server ran out.
It costs nothing. Under version 1 of cgroups the page cache can reach the limit too, and then the limit is still named.

`tests/agent/shim/test_outcome.py`: `test_a_kill_for_memory_is_put_down_to_the_limit_only_if_that_was_reached`, on files
like the kernel's. No machine was really exhausted.

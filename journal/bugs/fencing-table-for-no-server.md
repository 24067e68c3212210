# A table of power options that named no server was ignored

**How it showed.** An independent stress test wrote a host list in `fencing.toml`. The command got the general address.

**The cause.** Tables were looked up by exact name, and never compared with the site.

**The fix.** Host lists are expanded, and `hocket doctor` names a server or rack that the site lacks.

**The test.** `test_tables_of_power_options_take_host_lists_and_must_name_servers` in `tests/scheduler/agents/test_needless_fences.py`.

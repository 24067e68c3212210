# Four leads on servers

Independent tests of the servers and of other programs left these. Each was shown by its test before it was mended.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| An agent logged a traceback for a missing `cgroup.procs`. | A cgroup's files go before its folder, and the folder may appear between two looks. | Such a cgroup is empty. | `test_a_cgroup_that_is_half_removed_has_no_processes` |
| A caller that retried a fence less often than every 12 s never got a slow power command's answer. | Answers were dropped, since an old one may be wrong. | "Off" is kept for an hour of the same silence, since it has ended every job. "On" and failures still are not. | `test_a_slow_word_for_off_is_kept_for_a_caller_who_seldom_asks_again` |
| A job could be planned with the wrong number of flows. | nccl.conf was read as a script. By its source, NCCL takes a setting's first line, and knows no `export`. | It is read likewise. | `test_a_file_is_read_as_nccl_reads_it` |
| A new agent waited in silence for a shim that was stuck as it started. | The wait had no message. | It says so every 30 s. It cannot give up, since that shim may yet start its job. | `test_an_agent_says_why_it_waits_for_an_earlier_one_s_shim` |

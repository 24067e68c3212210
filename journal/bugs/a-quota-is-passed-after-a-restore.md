# A tenant passed its quota after a restore

An independent reading of the design led to it. Releases waited for a machine that had taken over a server since the backup, but quotas and
the choice of ports had their own, shorter lists of what to wait for. All now ask `State.awaits_a_server`. So after a restore onto new data
folders, jobs under quotas wait for `hocket trust-machines` too.

`tests/scheduler/core/test_unsettled_restores.py`.

# Leads on operating a site

An independent tester of the operator's tools left these suspicions. All were right.

| lead | verdict |
| --- | --- |
| A server that is removed and added again escapes a power order | [Mended](bugs/removal-escapes-a-power-order.md) |
| A cancellation just after a restore is shown while the job runs | [Mended](bugs/cancelled-too-soon-after-a-restore.md) |
| Two restores at once both report success | [Mended](bugs/two-restores-both-succeed.md) |
| Over 2,000 released jobs defeat the guard against a second restore | [Mended](bugs/too-many-released-jobs.md) |
| Renewing credentials overwrites an edited `site.toml` | The runbook's fault: it said to copy the whole folder, and now says only `credentials/`. Hocket itself writes only under `--out`. |
| An old agent starts the new shim, which dies | [Mended](bugs/installed-under-a-running-agent.md) |
| `doctor` does not check that a replica serves | [Mended](bugs/doctor-misses-a-halted-replica.md) |

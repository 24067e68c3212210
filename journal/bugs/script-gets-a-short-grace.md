# A batch script had a third of Slurm's grace

**How it showed.** A save of 18 s on SIGTERM was killed after 10 s. A comparison with Slurm 22.05 found it.

**The cause.** Slurm's commands left the job at Hocket's own default.

**The fix.** They ask for 30 s, or the site's most if that is less, which the list of pools now gives. A script that ignores SIGTERM holds
its servers 20 s longer.

**The test.** `test_a_script_has_slurm_s_grace_if_the_site_allows_it` in `tests/slurm/test_running_scripts.py`.

# The scripts of earlier releases

Independent testers left a script for each bug of 0.3 and 0.4. They live outside this repository, and run the real programs. We ran them again at dcf9b5ca, once each, four at a time, on a machine with a load of 100 to 300. Some are races, so one pass proves little.

| scripts | run | pass | pass on 0.5, as their owner records |
| --- | --- | --- | --- |
| of the bugs of 0.3 | 176 | 170 | 172 |
| of the bugs of 0.4 | 32 | 31 | 32 |

One more, of starts after a storm, needs a whole machine and was not run. The script in which a CPU job gets a training killed failed on 0.5, and passes now.

## Those that do not pass

Three need running jobs or clients of 0.2. They cannot set their scenes on 0.5 either, which we checked.

**Four pass on 0.5, and failed twice here.** Each meets a change that the owner asked for, so we left the product as it is.

| script | why | what shows that its bug stays mended |
| --- | --- | --- |
| `dead_rack_waits_once_its_job_has_crashed` | By default [a rack that shows as on is not switched off](bugs/a-cut-off-rack-was-switched-off.md). The script reports its bug. | It passes with `when_stalled = true`. `test_a_rack_is_switched_off_once_its_job_has_crashed_everywhere_else` |
| `rack_loses_its_feed_needlessly` | The same. It waits in vain for a power command. | It passes with that setting. `test_an_agent_s_call_is_no_failure_of_its_power_command` |
| `growing_training_uses_up_a_cpu_jobs_restarts` | A training that names no memory [leaves the margin alone](bugs/cpu-job-died-within-its-limit.md), so it cannot grow to 3,950 of 4,096 MiB. | It passes with `--memory=4G`, though the CPU job is then preempted and not killed. `test_a_cpu_job_uses_a_restart_only_for_its_own_lack_of_memory` has the kill. |
| `lost_server_is_not_charged_for_an_outage` | [Only what is proven is booked](bugs/dead-server-pays-for-an-outage.md). | **Its wrong charge is back:** 0.5 s for 31, marked as `charged_at_least`. |

The last is a true loss of an earlier fix. A server that dies at an outage's start and one that dies at its end leave the same log, so any charge is wrong for one of them. 0.5 chose too much, which can never be taken back, and 0.6 chooses too little, which the server's record raises when it returns: `test_its_record_then_says_how_much_of_the_outage_it_ran`. In the script it never returns, and that is a known issue. A relay knows when it last heard an agent, so a site with relays could prove more. That was not built.

## Three scripts of 0.5

| script | verdict |
| --- | --- |
| `old_client_cancels_a_whole_set_by_one_name` | It had been judged to have no fix. [It has one](bugs/client-of-0.4-cancels-a-set-by-one-name.md), and passes. |
| `start_is_dated_by_the_end_of_an_outage` | It needs a placed job to begin with no scheduler, which [two phases](every-job-starts-in-two-phases.md) rule out. A copy that lets the order to start arrive first passes. `tests/scheduler/replication/test_waiting.py` has the scene, with exact dates. |
| `guest_in_a_chain_is_locked_out_after_a_requeue` | It still reports its bug, [wrongly](bugs/guest-inherits-a-restart-count.md): the guest's first run now answers while it leaves, so the script's 15 s begin too early. Refusing requests meanwhile would pass it, but would also refuse a leaving job's last submission. A copy that waits for the first run to leave passes. The scene is now `test_a_guest_that_a_requeued_job_submitted_goes_on_after_its_own_requeue`, under a real Slurm, with no limit of 15 s. |

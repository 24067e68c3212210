# Leads on saved data, and the store

Reviews left these suspicions without a reproduction. Each was tried, or traced to the test that settles it.

| lead | verdict | evidence |
| --- | --- | --- |
| A late request to add a learner removes a sound voter | mended | [its page](bugs/late-learner-costs-a-voter.md); `test_a_late_learner_costs_no_voter_though_another_replica_has_stopped` |
| A late undoing of a join leaves a voter that never runs | mended while all replicas run, since each clears up its own; **open** if one is down just then, which costs time and no data | [its page](bugs/late-placeholder-costs-the-quorum.md); `test_a_late_placeholder_costs_no_quorum` is expected to fail |
| Nothing looks whether a returning disk proves a `vouch` false | mended | [its page](bugs/false-word-goes-unnoticed.md); `test_a_false_word_is_told_of_and_its_proof_is_kept` |
| If no leader lives through a snapshot, the store fills | mended, and so is [a flaw in that fix](bugs/slow-writers-undo-each-other.md) | [its page](bugs/unfinished-snapshots-fill-the-store.md); `test_the_log_stays_as_it_is_however_many_writers_die` |
| `store recover` just after two deaths is refused | mended | [its page](bugs/recover-fix-has-no-test.md); `test_a_recovery_just_after_two_deaths_is_not_refused` |
| An error in a supervisor's request is raised in every round | mended | [its page](bugs/error-in-gossip-raised-every-round.md); `test_an_error_in_asking_one_member_spoils_no_round` |
| `init` rewrites the cluster file | mended | [its page](bugs/init-overwrites-the-cluster-file.md); `test_init_overwrites_no_file` |
| `cancel --name ""` cancels unnamed jobs | mended | [its page](bugs/empty-user-filter-cancels-your-own.md); `test_an_empty_filter_is_refused` |
| A full disk leaves holes in logs, with no notice | mended | [its page](bugs/logs-never-synced.md); `test_what_a_full_disk_did_not_take_shows_as_a_gap_and_costs_nothing_earlier` |
| `srun` loses the output of tasks whose peers never start | mended | [its page](bugs/srun-holds-output-for-peers.md); `test_output_is_passed_on_while_another_task_cannot_start` |
| 64 MiB of log are promised, and 49 kept | mended | [its page](bugs/logs-never-synced.md); `test_a_log_keeps_at_least_what_is_promised` |
| A restore that is killed halfway | no bug: it has happened wholly or not at all, and can be run again | [its page](bugs/failed-restore-stops-store.md); `test_a_restore_that_is_killed_is_all_or_nothing_and_can_be_run_again` |
| `give-up-history` races with a restore | no loss: a restore ends every call and proposal of the replica, and a give-up that lands after its records have come back is undone within 30 s | `test_a_give_up_that_lands_after_its_records_have_come_back_loses_none`; the first part by reading |
| A backup is compared with no digest | true, and not built: every entry names its rules and a later format is refused, so only a second bug or bad memory makes its replay differ. Replicas digest only one entry in 5 s, and all are stopped for the backup of a move | by reading |
| While the store is full, a job that has ended shows as running | true of any outage: nothing may be told before it is committed. The runbook says so | by reading |

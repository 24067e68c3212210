# A script that runs on after its trainer is shown as hung, and that is the rule

**How it showed.** [Our own fault run](checking-the-fixes-a-third-time.md#our-own-runs), at a load near 300, reported one job as "shown as hung while it looped". Its trainer had
finished, and its script had not.

**Why it is no bug.** It did not loop. A job [is hung](../docs/hung-jobs.md) when it has made no loop for its `--hung-after`, and that page already said that long work after the last loop
counts. The run's jobs have a limit of 8 s. Its checker stops counting a pause when the trainer exits, and so asks for more than is promised. We left the checker as strict as it is.

**Why the rule stays.** We weighed ending the watch when the last trainer exits. But `train; upload` with a stuck upload, or `train; train` whose second never meets its peers, looks from outside just like
one that is slow. Those would then hold their servers unnoticed, though their user had asked for `--restart-if-hung`. As it is, nothing is ended unless the user has asked,
and `--hung-after` says how long is too long. The price: with too short a one, a finished training is restarted in its last command.

**The test** is `test_a_script_that_runs_on_after_its_trainer_stalls_until_the_next_one_loops` in `tests/agent/test_training.py`.

# A brief trainer's last save passed for a fetch

**Found by** an independent test of [the fix for probes](a-monitor-or-a-probe-passed-for-a-trainer.md). A trainer ran for 60 s, saved and left. The script's next command crashed, and `--after-save` was not run. 0.5 copies that model.

**Cause.** The doubt was dated from the last survey that saw the trainer, and surveys are up to a minute apart.

**Fix.** While a guessed trainer runs, the shim asks ten times a second whether it is alive, and dates the doubt from the last yes. A late look can only widen the doubt. The start of the next program that is seen would not do, since an unseen one may have fetched a part before it. Undoing the doubt was not chosen: half a fetch over a whole checkpoint is worse.

**Cost.** Those looks, for about the first 5 minutes of a trainer that `--trainer` does not name. A save within a tenth of a second of the exit is still in doubt, but PyTorch usually takes longer to unload.

**Tests.** `test_but_it_does_for_what_its_program_wrote_after_the_last_survey`.

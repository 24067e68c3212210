# A rack that was on and only cut off was switched off

**How it showed.** A review of the promises found it, and the fault run's `dead-leaf` met it unasked: a borrower was evicted just as its rack was cut off, and ended on its other server. Its server in the rack was switched off 23 s later.

**The cause.** Any `fencing.toml` brought the ground `stalled` with it. Nothing that Hocket can see tells a dead switch from a cut that will heal, so that ground is a choice between two costs, and it was made for the site.

**The fix.** The ground is now the setting `when_stalled`, which is off. By default a silent rack, a crowd or a drained server is fenced only if the power command shows it as off. A lone silent server is switched off as before, since that is what the file is for.

Only racks were to be spared at first. But 24 cut-off servers of a rack of 25 would then still have been switched off.

**Its cost.** A job that loses a rack to a dead switch waits for a person, unless the site sets `when_stalled`. The simulator's 70 s for a rack are those of a site that does.

**The tests.** `test_a_rack_that_is_on_and_only_cut_off_is_not_switched_off` in `tests/scheduler/test_rack_fences.py`. It replaces a test of the state machine, which cannot see the settings. `dead-leaf` now lets its job stall under the defaults, allows no power-off, and only then changes the setting.

# A clock excused lost state

**Found by** a review of the known issues. If a script named a clock anywhere, a replayed step with other results only printed a line.

**Cause.** The excuse went by the names in the code, and most scripts time something.

**Fix.** Other results fail the attempt by name, and the checkpoint stays. `harmless=["clock"]` gives the old warning. Excusing only a step that reads a clock would not help, since steps print their times.

**Cost.** A training whose results depend on the time fails at its first resume, until it says so.

**Tests.** `test_a_clock_excuses_no_hidden_variable_that_the_next_step_shows`.

# A stop began a search for hyperparameters again

**How it showed.** An independent test of the frameworks found it by reading. A stop in a trial was accepted, and left a stray checkpoint beside the trials' folders.

**The cause.** The callback ignored a trial's own folder, and a search resumes from no checkpoint.

**The fix.** A trial declines stops, and the callback asks the Trainer for its folder. It writes no file of its own there, so that what a search resumes by itself is not marked. The test stands in for the search: no backend was run.

**The test.** `tests/gate/test_odd_saves.py`, `test_a_trial_of_a_search_declines_stops_and_saves_in_its_own_folder`.

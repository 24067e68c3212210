# A power cut lost a save that was shown as `saved`

**How it showed.** An independent test of the known issues cut a disk's power just after a stop. All five recipes lost that save, and two could then load nothing.

**The cause.** The shim took a change in the page cache for evidence. The Trainer and the Accelerate recipe also deleted the old checkpoint before the new one was synced.

**The fix.** Every server's shim syncs the new files and their file system before it reports. Syncing only the path would miss Megatron's data, whose path is a marker. Syncing only the file system does nothing on FUSE. A lost write or a sync that does not end fails the save. It costs the time to write out whatever is dirty there, and a stop may outlast its limit by 30 s. The Trainer's callback and the recipe sync before they delete.

**The test.** `tests/agent/shim/test_whole_saves.py`, `test_a_save_is_synced_before_it_counts`, and `tests/gate/test_exact_resumes.py`, `test_the_trainer_syncs_a_checkpoint_before_it_deletes_the_last`.

# A wrong clock had a stop shown as saved

**How it showed.** With a checkpoint folder that was slow to list, and the server's clock 10 minutes behind the file server's, a
stop that wrote nothing was `saved`. With the clock ahead, a true save would be `failed`. An independent check of the promises
found it.

**The cause.** If the first look took too long, the server's own clock was compared with the files' times.

**The fix.** The file system's clock is read instead, after the save, from a file `.hocket-*.log` that is made beside the
checkpoint and deleted at once. Where that cannot be made, there is no evidence of a save.

**The test.** `tests/agent/shim/test_checkpoint_path.py`.

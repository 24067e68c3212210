# A copy of an old checkpoint counted as a save

**Found by** an independent test of stops. Plain Lightning leaves on SIGTERM with no save, and under `--after-save` its stop was `saved`.

**Cause.** The checkpoint's path was examined after the command had written to it.

**Fix.** Before any server copies, each looks for a new file under that path, and under every path that the command's words name. If none finds one, and no trainer parked, the stop is `unconfirmed`.

Calling all such stops `unconfirmed` would have barred every sound handler from moves. The kernel's count of written bytes includes logs, and leaves out tmpfs.

**Cost.** One search. A command that hides its source in a script, or an image without GNU `find`, gets `unconfirmed`. As under `--checkpoint`, any new file that is no log counts.

**Tests.** `test_a_copy_of_an_old_checkpoint_is_no_evidence` and the next.

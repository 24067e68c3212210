# A guest hid the logs of a server that had left

It was a known limit of 0.5. `hocket logs` said that the server "was removed, with the log", though that lay in the site folder.

**The fix.** A guest's replica reads a removed server's log from that server's data folder, by the agent's own code. Until the server is removed, it is still only silent.

Three messages that a newcomer had met were mended with it. A missing site no longer advises `hocket up` without saying that it starts a lab. With no allocation left, commands say that a guest needs one. And `--qos` no longer says that Hocket has no QOS.

**The test.** `test_a_guest_fences_on_slurms_word_alone_and_keeps_its_queue` in `tests/guest/test_under_slurm.py`.

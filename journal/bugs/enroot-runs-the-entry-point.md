# Under Enroot an image's entry point was run

**How it showed.** A step in such an image failed with code 125. An independent test against other programs' conventions found it.

**The cause.** `enroot start` hands its command to the image's `/etc/rc`, which puts the entry point before it.

**The fix.** `--rc` names a script that only runs the command. The image's folder is read from its `/etc/rc`, as under the other runtimes. The fix was run against a stand-in, and not against Enroot itself.

**The test.** `tests/agent/executor/test_enroot.py`.

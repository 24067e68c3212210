# A stop emptied the file that `script` keeps

**How it showed.** A review stopped `script -qc "exec python train.py" log`. The save was sound, but `log` was empty. It lacked
even what the trainer had printed before the stop.

**The cause.** Since `script` without `-e` is held, it was killed after the save, as other wrappers are. It buffers its file.

**The fix.** It has no next command, so once all below it has gone it is continued, and leaves by itself. Above a held child,
whose end it may miss, it also gets SIGTERM, on which it prints a line and takes two seconds to leave. It is killed only if it is
still there after five, which is the most that this adds to a stop.

**The test.** `test_a_terminal_keeps_its_record_of_what_was_printed_before_the_stop`, in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_terminal_keeps_its_record_of_what_was_printed_before_the_stop`.

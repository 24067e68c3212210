# A script may not find its last line in its output file (open)

**How it showed.** `echo x; grep x out` missed 5 to 11 of 2,000 lines, in four runs on a busy machine. It was a known issue.

**The cause.** Its output passes through a pipe and `tee`.

**The fix.** None. A trial gave the script the file itself, as Slurm does. In one run it missed no line, but broke two promises. A full disk failed a script with `set -e`, and `echo >/dev/stderr` emptied the file. Both are worse than the bug. A write to a pipe cannot be made to wait for its reader.

**The test.** `test_a_script_finds_in_its_output_file_what_it_has_printed` in `tests/agent/shim/test_whole_lines.py` is expected to fail.

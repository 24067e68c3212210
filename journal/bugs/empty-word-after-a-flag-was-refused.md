# An empty word after a flag was refused

An independent test of the fixes found it. `#SBATCH --requeue ""`, as a template with an empty field writes, was refused. Slurm and 0.5 accept it.

**The cause.** An earlier fix kept an empty word after anything that looked like an option, in case it was a value. That was a second copy of the parser's rule.

**The fix.** The parser gets every word, and empty ones that it leaves over are dropped. It costs nothing.

Likewise `hocket submit -d "" -d afterany:1` was refused once repeated values added up. Empty ones now add nothing.

**The tests.** `test_repeated_options_are_all_honoured_or_refused` and `test_an_empty_word_after_a_flag_is_passed_over` in `tests/slurm/test_true_fields.py`.

# `sbatch --wait` gave an array's first code, and not its highest

An independent comparison with Slurm found it. It returned the code that Hocket keeps for the array. It now lists the failed elements.

`tests/slurm/test_answers.py`: `test_a_wait_for_an_array_gives_its_highest_code`.

# Options were dropped in silence

Independent tests of the clients, and as a user, had these as leads.

| how it showed | now |
| --- | --- |
| `hocket submit -d A -d B` waited only for B, and a second `--exclude` replaced the first. | They add up. |
| `hocket cancel --name a --name b` left a's jobs running. | A filter that is given twice is refused. |
| `#SBATCH --comment "" --nodes=2` took `--nodes=2` for the comment, since empty words were dropped. | An empty word after an option is its value. |
| `--name` replaced the names of all of a file's parts, which look each other up by those. | It is refused if they differ. |
| `hocket status` showed a whole share of memory, though the limit may be an eighth lower. | It shows both ends, since only the agent knows which holds. |
| `sbatch --help` named only a page that a wheel lacks. | It lists the options. |
| A lab that failed to start quoted a traceback's border, and an import of one job said that none arrives. | Both say what is wrong. |

**The tests** of all but the last row are in `tests/slurm/test_true_fields.py`.

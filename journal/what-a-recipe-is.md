# What makes two jobs one recipe

The planner remembers what a job sent and how long it ran, for the next job of the same kind. A live
scheduler sees only the user, the command, the variables and the folder.

| option | what goes wrong |
| --- | --- |
| The whole command | Every job of a sweep is new, and sweeps are where remembering pays most. |
| The program alone | `train.py --layers 12` and `--layers 48` share a recipe, as do all of a user's `sh -c` jobs. |
| The command without any number | The same, for batch sizes, layers and degrees of parallelism, which are just what changes the traffic. |
| Without fractions, and without the values of known labels (chosen) | A sweep over a whole number that we do not know, such as `--warmup 100`, is several recipes. |

The chosen rule rests on a habit: shapes are whole numbers, and what is swept is mostly a fraction or a
seed. It errs towards too many recipes, which only costs learning again. The opposite error, such as a
model that is named inside a file, lasts until the job is measured. `--recipe` cures both. We have no log
with real command lines, so **the rule has not been measured**: the tests have twelve made-up cases.

Recipes are kept by user, so nobody can write to another's. When the table is full, the user with the
most loses their oldest, so a flood pushes out only its own.

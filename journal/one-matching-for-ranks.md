# One matching gives each rank back its objects

**The problem.** Every rank loads the first's state, and is then given back its own. Objects were found again by the first name that led to them, while attributes were
being written. Where the load had followed the first rank's choices, that name meant another object. Picks, pools and pools of picks each got a rule, and each rule a new bug.

**The design.** A rank saves which object is where, for the attributes that differ and those that share objects with them. A resume pairs those with the objects
that it has, one to one, before it writes anything. If none is left for one, it gets a copy. Any such pairing gives the saved values and links, so nothing must decide which
of two attributes is the pick. The weights only matter for what the hooks do not save. Afterwards each object's numbers, strings and paths are compared, and the log names those that are still the first rank's.

| option | why not |
| --- | --- |
| fail the resume if anything is not the rank's own | [That had ended a sound job](bugs/a-pick-spoils-its-reloaded-pool.md). Many differences touch no result, and 0.3 resumed those jobs with the right weights. |
| decline if anything differs by rank | It would decline scripts that gather their state, which 0.3 resumed exactly. |
| give each rank's load what its own save gave | A script that gathers to the first rank saves nothing useful on the others. |
| know objects by their positions before the load | A list that each attempt shuffles anew, and the load sorts, would be spoilt. |

**What it showed.** Four expected failures passed, and so did all earlier cases. `tests/gate/test_random_ranks.py` adds 600 random jobs of three ranks.

**The cost.** It is about 160 lines more, though the rules for picks and pools are gone. A checkpoint with such state from an earlier commit of this release does not load. Those of 0.3 have none.

**Still open.** What a load derives from the first rank's values stays so, since only the script can make it. So does a container with several locks or lambdas, which
[could be swapped](bugs/a-lambda-hides-a-ranks-counts.md). The log names both, unless the derived value is not plain. Objects in a set have no order, and are not seen.
`tests/gate/test_unseen_state.py` has all three as expected failures.

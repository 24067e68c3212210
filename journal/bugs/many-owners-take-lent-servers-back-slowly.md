# Many small owners took lent servers back at ten a second

Found while mending [arrays on a lent site](array-takes-lent-servers-back-a-hundred-at-a-time.md), with the planner alone at 100,000 servers. P19 gives an owner its borrowers' grace and 10 s, and 16,000 separate jobs needed many minutes.

Each start priced all lent servers, and the whole queue was put in order again after every eighth. The shortcut for floods needed room for every waiting job, even those that their quotas hold back.

Where room is plenty, small jobs now start by the hundred, in queue order. They are then not packed by their claims. See [lending in bulk](../lending-in-bulk.md).

`tests/planner/test_rush.py`.

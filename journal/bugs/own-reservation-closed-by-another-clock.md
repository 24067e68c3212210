# A job was kept off its own reservation's servers while clocks disagreed

The date was days ahead, and another replica's clock was right. A job of a reservation waited beside that reservation's idle servers. The simulation found it, with a fresh seed.

By the date the reservation was over, so the job had none. By the other clock it was on, and so closed its servers to the job as to any stranger.

An entry now closes its servers to its own jobs only by a clock by which it has yet to begin. It costs nothing.

`tests/planner/test_clocks.py`.

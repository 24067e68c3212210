# Load hooks that could not be tried passed as sound

**Found by:** a review of the known issues.

**How it showed:** Hooks that saved only the tail of a list lost the rest at each resume, if their load needed a file, another rank or a GPU.

**Cause:** A trial that could not run was read as one that found nothing.

**Fix:** Each attribute of such hooks that has several values declines stops, until it is in `keep` or `harmless`. Still open: hooks that give back as many objects but other ones, and save hooks that talk to other ranks, whose load is not tried.

**Cost:** Sound hooks that move their state to a GPU need one name in `keep` or `harmless`.

**Test:** `tests/gate/test_doubtful_hooks.py`, `test_and_those_whose_load_needs_a_file`.

"""How release 0.4 gave each rank its own state, after all had loaded the first rank's."""

"""How jobs that share links are timed: who keeps step with whom, on what period and shift."""

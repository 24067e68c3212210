"""Which job goes next, and how long the others may be kept waiting."""

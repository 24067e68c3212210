"""Which waiting job starts next, so that the cluster stays full while the promise is kept."""

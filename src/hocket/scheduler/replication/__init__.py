"""The log in the store: reading it, appending to it, electing its writer, and keeping it short."""

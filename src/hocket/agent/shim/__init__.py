"""The shim, which is the parent process of one task. It imports the standard library only."""

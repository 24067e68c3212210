"""How many connections real shims need to start, stop and end a wide job."""

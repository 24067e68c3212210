"""The scheduler under the load of a large site. docs/scale.md says what is real in it."""

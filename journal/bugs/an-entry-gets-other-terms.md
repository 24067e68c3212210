# An entry of the calendar got other terms than were meant

Independent readings of the core found both.

- Any change to an entry with a start of 0 made it last for decades, since 0 stood for a new entry. A new one is now known by having no end.
- `--count` with `--servers` or `--pod` was refused unless those were of the default pool. If they are all of one pool, that is now taken.

`tests/scheduler/core/test_calendar_terms.py`.

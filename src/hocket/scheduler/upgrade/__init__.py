"""Opening the state that an earlier release stored, in format 1, 5 or 6.

    snapshots   migrates a snapshot's records as they are loaded
    entries     translates the entries that follow it into today's commands
    format_6    the rules that have changed since, by which those entries are still applied
    rules       likewise for formats 1 and 5
    exits       the longest of them: how an attempt's outcome followed from one exit after another
    stops       and how a stop was recorded
    attempts    what those two noted on an attempt
    sentences   causes that were stored only in words

Nothing here runs once a site has a snapshot of the present format.
"""

"""Opening the state that an earlier release stored, in format 1 or 5.

    snapshots   migrates a snapshot's records as they are loaded
    entries     translates the entries that follow it into today's commands
    rules       the rules that have changed since, by which those entries are still applied
    exits       the longest of them: how an attempt's outcome followed from one exit after another
    stops       and how a stop was recorded
    attempts    what those two noted on an attempt

Nothing here runs once a site has a snapshot of the present format.
"""

"""Opening the state that an earlier release stored: format 1 is release 0.1's, and 5 is 0.2's.

    snapshots   migrates a snapshot's records as they are loaded
    entries     translates the entries that follow it into today's commands
    rules       the rules that have changed since, by which those entries are still applied
    exits       the longest of them: how an attempt's outcome followed from one exit after another
    stops       and how a stop was recorded

Nothing here runs once a site has a snapshot of the present format.
"""

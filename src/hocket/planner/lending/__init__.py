"""Loans: jobs that borrow idle accelerators, and are evicted when an owner wants them.

Borrowers are a layer of their own. The queue, the slots and the promise know only owners, so an
owner waits and has room as on a site with no borrowers. Its start evicts those on its slots.
"""

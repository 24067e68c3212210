"""Where a job goes: which racks, which servers, and in what order."""

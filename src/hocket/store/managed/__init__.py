"""The store member that runs beside a replica. Start reading at `rules`."""

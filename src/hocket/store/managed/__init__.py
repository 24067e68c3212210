"""The etcd member that Hocket runs beside each replica, and its supervisor. Start at `rules`."""

"""The store: a client for etcd, and the supervisor of the member that runs beside a replica."""

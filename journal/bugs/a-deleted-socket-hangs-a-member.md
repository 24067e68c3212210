# A deleted socket hung a member of the store

The known issues had it. The check of a copy waited for its etcd's socket with no deadline. It now gives up after five minutes, without
blaming the data, and the member tries again.

`tests/store/test_swapped_scratch.py`: `test_the_reading_fails_if_only_the_socket_is_deleted`.

# An etcd with only TLS 1.2 could not be reached

With etcd 3.5.5 to 3.5.7, or a site's own etcd that is held to TLS 1.2, no connection to the store could be made.

Every TLS context offered only the curve X25519. In TLS 1.2 the server's certificate must be on an offered curve
too, and Hocket's are on P-256.

The store's client offers OpenSSL's usual curves. It cost nothing.

`tests/store/test_tls.py`: `test_a_store_that_speaks_only_tls_1_2_is_reached`.

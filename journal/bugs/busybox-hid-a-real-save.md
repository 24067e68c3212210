# BusyBox hid a real save

**Found by** an independent test in an image like Alpine. A handler saved, `--after-save` copied, and the stop was `unconfirmed`.

**Cause.** The search for evidence runs in the trainer's container, and needed GNU's `find`.

**Fix.** Where `find` lacks `-newerct`, the files' times come from `stat`.

**Cost.** Those are whole seconds, so a save that ends within the second in which the stop began is still `unconfirmed`.

**Tests.** `test_the_search_needs_only_busybox`.

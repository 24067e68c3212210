# A hook dropped buffers unnoticed

**Found by** an independent test of the callbacks. A Lightning hook kept only trained weights, beside a BatchNorm or a frozen teacher. The stop was `saved`, and no attempt could resume.

**Cause.** Only trained weights were looked for in the checkpoint, while buffers and frozen weights were excused as if it had them.

**Fix.** The callback stores each dropped buffer or frozen weight whose checksum has changed since the start. The Trainer's files are written later, so there it stores all that have changed.

**Cost.** A checksum of the frozen weights at the start, and again at each save. Under the Trainer a frozen teacher that changes is stored twice.

**Tests.** `test_buffers_and_frozen_weights_that_change_are_stored_if_a_hook_drops_them`.

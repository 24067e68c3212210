# Buffers beside adapters declined every stop

**Found by** an independent test of the callbacks, with PEFT and a BatchNorm.

**Cause.** PEFT's files have no buffers, so a change in one counted as lost state.

**Fix.** The callback stores those that have changed, with the adapters.

**Cost.** A checksum of the buffers at each save.

**Tests.** `test_a_buffer_that_changes_beside_adapters_declines_nothing`.

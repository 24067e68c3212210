# A checksum barred a buffer from growing

**Found by** an independent test of the callbacks. With `SaveOnSignal`, PyTorch's quantization-aware training crashed in its first step: "Trying to resize storage that is not resizable".

**Cause.** The callbacks had begun to take a checksum of each buffer at the start. On a CPU that read the tensor by `.numpy()`, which marks its storage for good.

**Fix.** The checksum reads copies of 1 MiB, and has the same value as before. Reading the address by ctypes was not chosen, since a subclass with no memory would crash the process.

The first form of this fix crashed the process on a quantized tensor, whose view as bytes cannot be cloned. Those are now read as their integers. Buffers that are quantized by channel, nested or in oneDNN's layout had raised, and are read too.

**Cost.** One more pass over the memory, for tensors on a CPU.

**Tests.** `test_a_checksum_leaves_a_buffer_free_to_grow`, and `test_a_buffer_of_any_kind_has_a_checksum_of_its_values`.

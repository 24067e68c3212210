# Adapters resumed with other weights, or not at all

**Found by:** an independent test of stops.

**How it showed:** Under the Trainer, P-tuning resumed with an untrained encoder, and LoRA in bfloat16 resumed in float32. Both jobs succeeded, with other weights. With `model.add_adapter`, a projected prefix or two active adapters, a stop was `saved` and no attempt could load it.

**Cause:** The callback guessed from a weight's name that PEFT saves it, and that the Trainer loads it unchanged. No replay follows the Trainer's own saves, so nothing compared the weights.

**Fix:** The guess is gone.

- Each checkpoint has the type, shape and checksum of every trained weight. Each load is compared, and a difference fails by name.
- Beside adapters, all that is trained goes into `hocket_weights.pt`, and a plain copy loads it in place of PEFT. The frozen weights in PEFT's files, such as resized embeddings, are copied too: the first version lost them, as an independent test showed. Mending PEFT's load afterwards was weighed and dropped: it also replaces parameters and switches adapters off.
- The first save of an attempt tries the Trainer's load in a fork, on overwritten weights. What it loses is added to that file. If it raises, or retypes a weight, stops are declined. A fork cannot use a GPU, which is why adapters do not depend on the trial.
- Under Lightning, a trained weight whose memory is not in the checkpoint is added to it. Under both, so is one that differs from the first rank's.
- A checkpoint of 0.5 gets its types back, and is refused by name if its load leaves a trained weight unwritten.

**Cost:** One checksum of the trained weights at each save and load. An adapter is stored twice. The trial takes one load, and up to three times the weights' memory, so it is made only up to 1 GiB.

**Test:** `tests/gate/test_weights.py`.

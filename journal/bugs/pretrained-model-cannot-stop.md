# A pretrained model declined every stop under the Trainer

**How it showed.** An independent test fine-tuned a stock model. Its stops were declined, and after a crash its checkpoint was refused.

**The cause.** Transformers notes the model's mode in `_kernels_mode`, which the check took for state.

**The fix.** It is listed among the library's notes. So is `_weight_conversions`, which a save changes.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_pretrained_model_can_be_stopped`.

# G131: one refused deletion ended the garbage collection

- **Found by** an independent model tester of OpenStack, by reading.
- **Symptom:** while an operator had attached a snapshot of a deleted volume, no later volume was collected.
- **Cause:** the error left the loop.
- **Fix:** the driver logs it and continues.

**Tests:** `test_collection_continues_after_a_refusal`.

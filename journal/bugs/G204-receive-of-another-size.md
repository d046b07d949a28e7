# G204: a killed full receive blocked a stream of another size

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** After a killed receive and a resize of its source, each full stream failed with `already_exists`.

**Cause.** Only a volume of the stream's size counted as an unfinished target.

**Fix.** A larger stream grows the volume. A smaller one is refused with both sizes and the remedy. The command does not delete the volume itself, because a failed restore leaves the same state.

**Test.** `test_killed_full_receive_is_replaced_by_a_larger_stream_but_not_a_smaller_one`.

# L69: a saved domain was restored onto a new, empty volume

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a domain that was its volume's first writer was saved. The volume was deleted and created again, and a drain moved it.
  The restore succeeded, and the guest read zeros where it had written.
- **Cause:** the saved metadata named no volume, and "no previous writer" matched every unwritten one. Only the check for a volume
  that was never attached caught that, and any attachment, even one without a write, defeated it.
- **Fix:** the metadata's `previous_writer_id` includes the volume's id.
- **Cost:** one more field in the list of attachments. Version 0.4.0 writes no such metadata, so its saved states are unaffected.
- **Test:** `test_saved_domain_is_not_restored_on_a_recreated_volume`.

# L71: a format between two recoveries left no evidence of the lost store

- **Found by** an independent model tester of the fixes.
- **Symptom:** two hosts with the last write were absent, and the third one's store was rolled back. A recovery reported the volume as
  unproven. The store was then formatted, because it had no replicas or by `discard-store --force`. A repeated recovery proved the
  outdated record, and the volume served stale data. The reverted fix of [G84](G84-rolled-back-store-is-kept.md) added a third trigger.
- **Cause:** the label recorded a loss only if the watermark listed the store or the directory was new (see L57). A recovery deletes the watermark.
- **Fix:** `format_store` raises `replacement_revision` in the label that it writes before each format.
- **Cost:** while any host is unsurveyed, a host with a formatted store counts as unseen for older records, like one with a replaced disk.
- **Limit:** a format proceeds if that write fails, because it may free the space. The evidence is then durable only with the next write of the label.
- **Test:** `test_store_formatted_between_two_recoveries_proves_nothing`.

In 0.5.0 [the proof by members](../proof-by-members.md) replaces `replacement_revision`.

**Since 0.5.0.** With [witnesses](../witnesses.md), a formatted store is an unseen member, and needs no other evidence.

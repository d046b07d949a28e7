# G242: a volume could not be cloned after an extend that Cinder had not recorded

**Found by** an independent model tester, by reading.

**Symptom.** If an extend failed or was killed after remora had applied it, each clone of the volume or of a new snapshot failed with
`size_bytes=... is below the ... bytes of snapshot`. So did an extend to a size between the two.

**Cause.** Cinder keeps the old size after any failure, and the driver passed Cinder's size to remora, which never shrinks a volume.

**Fix.** An extend, and a clone of a volume or snapshot, take the larger of the two sizes, because a vhost-user guest may have written to the
added range. A clone looks the size up only after a refusal. A cached image that exceeds the volume is still refused.

**Cost.** Cinder's quota does not count the excess.

**Test.** `test_volume_is_usable_after_an_extend_that_cinder_has_not_recorded`.

# L61: a qcow2 image that QEMU had marked as corrupt was imported

**Found by** an independent model tester of the operator's tools.

**Cause.** QEMU refuses such an image only for writing, so `qemu-img convert` copies whatever its inconsistent tables map.

**Fix.** `volume import` and `volume restore` refuse the header's corrupt bit, and name the command that repairs the image.

**Test.** `test_image_that_qemu_marked_corrupt_is_refused`.

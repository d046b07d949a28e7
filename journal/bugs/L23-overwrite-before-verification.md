# L23: `restore --overwrite` erases the volume before it refuses the image

**Found by** an independent model tester of the backup tools.

**Symptom.** The restore of an encrypted qcow2 image failed, and left the volume zeroed and `importing`.

**Cause.** Only headers and lengths were checked before the volume was zeroed. A corrupt compressed cluster or a read error
had the same effect, and nothing refused an empty file.

**Fix.** The input is read completely first: an export by its verification, and any other image by `qemu-img convert` to
the `null-co` driver, which fails wherever the copy would. Encrypted images and invalid sizes get errors of their own.

**Cost.** An overwrite reads its input twice.

**Test.** `test_overwrite_keeps_the_volume_if_the_image_is_unreadable`.

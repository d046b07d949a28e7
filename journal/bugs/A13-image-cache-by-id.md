# A13: the image cache served another tenant's private image

- **Found by** an independent model tester of OpenStack, and a review of the assumptions about other software.
- **Symptom:** after Glance's purge, a tenant uploaded an image with a deleted image's id, and its volume had the deleted image's content.
- **Cause:** the id alone named the cached image.
- **Fix:** the name has a digest of the id, hashes, size, formats and creation time. An image without a hash is not cached.

**Rejected:** the hash alone. A tenant can state any hash for an image at an external location, and equal bytes in another format are another disk.

**Cost:** each image is imported once more after the upgrade, because the content of 0.5.0's cache is unknown. Existing clones keep their parent. Each machine
that runs `cinder-volume` has its own cache, so machines without a shared lock no longer delete each other's running import.

**Tests:** `test_reused_image_id_gets_its_own_content`, `test_image_that_0_5_0_cached_serves_only_its_existing_clones`.

# G110: a refused erasure or a wrong capacity resized a raw store

- **Found by** an independent model tester.
- **Symptom:** after a refused `store erase`, or one start with a larger `capacity`, the store no longer opened with its own capacity. `--check` accepted a smaller one.
- **Cause:** the capacity was compared only with the device's size, and a store adopts a larger disk. The eraser opened the store with the size of the device.
- **Fix:** the daemon and `--check` compare the capacity with the superblock, and the eraser takes it from there.
- **Limit:** a store that 0.5.0 has already grown needs the larger `capacity`, which the error names.
- **Test:** `test_store_on_a_block_device`.

# L47: a store whose `map/` was deleted counts as durable

- **Found by** an independent model tester of the fixes.
- **Symptom:** the store acknowledges writes for up to 10 s after the deletion, until a flush of the map fails.
- **Cause**, from reading: L32's check covers only `log`.
- **Open.**
- **Test:** `test_store_with_a_deleted_map_acknowledges_no_write`.

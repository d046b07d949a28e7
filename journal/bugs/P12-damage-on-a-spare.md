# P12: bit rot on a spare was not repaired

**Found by** an independent model tester of the guards, while the spare held the third copy during a maintenance.

**Cause.** A spare got no fill order.

**Fix.** A damaged spare gets one without any required sequence. It asks only for its damaged blocks and adds no coverage: a trim could
drop the copied blocks between the write and the coverage.

**Test.** `test_spare_repairs_its_damaged_block`.

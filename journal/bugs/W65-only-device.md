# W65: the procedure for a failed device did not work on a host with one

**Found by** an independent model tester of the operator's tools. It said to remove the directory from `data_directory`, and an empty list is refused.

**Fix.** The refusal is right, so `docs/devices.md` now says to add the new device first, or to replace it while the host is down.
The product is unchanged, and there is no new test.

# L43: an earlier restore overwrote later writes

Found by an independent model tester of the fixes. A `restore --overwrite` that was suspended during its verification
later replaced the result of another restore and a guest's acknowledged writes. It held nothing while it verified.

The restore now attaches the volume first, and marks it `importing` only after the verification. A detach in between
makes it fail. Cost: no guest can attach during the verification, and SIGKILL then leaves the volume attached, unchanged.

Test: `test_verifying_restore_does_not_overwrite_a_later_restore`.

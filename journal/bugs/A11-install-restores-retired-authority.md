# A11: `cluster install` of an earlier export trusted the retired authority again

**Found by** an independent model tester of the operator's tools, from reading. After a rotation's `finish`, the installation of an export
from its `switch` step succeeded, although that export's `ca.crt` includes the old authority.

**Cause.** The command only checked that each side accepts the other's certificate, and both are from the new authority.

**Fix.** `ca.crt` lists the older authority first. `cluster install`, and `join` beside another daemon, require that the machine still trusts that one.

**Cost.** None. `cluster install --force` skips the check.

**Limit.** A machine without credentials cannot tell that an export is outdated.

**Test.** `test_install_refuses_an_export_that_trusts_the_retired_authority`.

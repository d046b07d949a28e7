# W78: `metadata recover --backup ''` used no backup

**Found by** an independent model tester of the operator's tools. An unset shell variable gave a recovery without the backup, and no notice.

**Cause.** An empty string also stood for an absent option. `--config ''` and `--cluster ''` had the same mistake; the latter selected
`/etc/remora`, whatever `REMORA_CLUSTER` said.

**Fix.** An empty value of these options is a usage error.

**Test.** `CommandLineTest.EmptyPathDoesNotSelectTheDefault`.

# L54: a fenced domain migrated if its replacement ran on a host of 0.4.0

**Found by** an independent model tester of clients, from the code.

**Cause.** Such a host does not update a domain's metadata, so the hook skipped the comparison with the owner.

**Fix.** The comparison is made for every owner.

**Cost.** A domain with metadata that was restored on a host of 0.4.0, or has migrated twice among such hosts, cannot migrate to
an upgraded host until its own is upgraded. The same holds if its previous host is down. A destination of 0.4.0 checks nothing.

**Test.** `SenderIsCheckedIfTheOwnerReportsNoDomain`.

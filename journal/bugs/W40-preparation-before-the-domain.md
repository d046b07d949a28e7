# W40: a preparation from before a domain's start erased the domain from the record

**Found by** an independent model tester of the clients.

**Cause.** The hook's preparation reused the recorded successor, which had no domain.

**Fix.** A preparation with another domain is recorded again, for the same attachment.

**Tests.** `test_domain_stays_recorded_if_its_migration_was_prepared_before_its_start`.

**More tests:** `test_domain_stays_recorded_if_its_migration_was_prepared_before_its_activation`.

# A1: the HTTP API revealed a domain's UUID

- **Found by:** an independent model tester of the access rules.
- **Symptom:** Any local user read the UUID from `/api/volume`, and a `read-only` client from `volume show`.
  With it, an unrelated host took the domain's volumes.
- **Cause:** The UUID was removed only for other hosts' certificates. The HTTP server calls with the placement
  service's.
- **Fix:** Only an administrator other than `placement`, a cluster manager and the owner get the UUID. The
  leader applies this, so it holds once every placement instance is upgraded.
- **Cost:** `vm.uuid` is empty for the `read-only` role.
- **Test:** `test_domain_uuid_is_hidden_from_http_and_read_only_clients`.

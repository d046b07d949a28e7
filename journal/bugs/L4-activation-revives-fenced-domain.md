# L4, W31: `remora-activate` gave a fenced domain its disk back

**Found by** two independent model testers, of guests and of operations. After an upgrade, a domain that
`volume detach --force` had fenced overwrote its replacement's data. The second also found that paused
domains were skipped without a warning (W31).

**Cause.** The script ran the hook's `prepare` for each running domain. That operation starts a domain: it
attaches a detached volume, and replaces the links through which QEMU reconnects.

**Fix.** The script runs a new operation, `record`, for every active domain. It acts only if the domain's link
names the volume's current attachment, and never changes a link. Any other domain is named in a warning.

**Cost.** None.

**Tests.** `test_record_names_a_domain_only_in_its_own_attachments`, and `tests/integration/test_activation.py`.

**More tests:** `test_activation_records_every_active_domain_and_starts_none`.

# Where each precondition of a volume command is enforced

L75 and W118 had one cause: the placement service checked a record, and a host later changed a newer one. So each check in
`src/placement/commands` that concerns a volume was traced, by reading, to the change that it guards.

| Command | Precondition | Enforced by |
|---|---|---|
| Attach | No other guest; the same epoch; a proven record | The claim's change |
| Attach | Complete content | Nothing before [L75](bugs/L75-attach-entered-rollback.md); now the claim's change |
| Detach, direct migration | The same attachment and epoch | The owner of that epoch appends the release |
| Detach, direct migration | No libvirt domain | Nothing before [W124](bugs/W124-release-overtook-domain-start.md); now the owner, at the release |
| Prepare, abort | No release; no write on the destination; the same predecessor | The owner's change, and again at the release |
| Resize, restore | `max_overcommit` | Nothing before [W118](bugs/W118-resize-raced-snapshot.md); now the owner's change |
| Resize, limit, label | No shrinking; the same `limits_version` | The owner's change |
| Restore, rollback, receive | The transfer's attachment; a usable snapshot | The owner's change |
| Rollback, receive | Detached; unmodified since the base | The transfer's attach, after which they are checked again |
| Snapshot create, delete, attach; volume delete | All that the record shows | The transaction requires the checked revision |

These are checked only beforehand, and stay so:

- A store's free space and a host's liveness are not in the record, and can change just after any swap too.
- The limit of 300,000 volumes is documented as approximate.
- A host's permission for a command comes from the record that the command has read. The command is then ordered before the change that ends it.

## Options

| Option | Result |
|---|---|
| The host requires the revision that the placement service has read | Rejected. Owners change their records all the time, for members and ends, so commands would repeat under load, and a migration from the cache would fail. |
| The change evaluates the precondition itself | Chosen where the record has the facts (L75). |
| The request names what was admitted, and the change checks that | Chosen where only the placement service knows the limit or the flag (W118, W124). |

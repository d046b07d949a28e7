# A9: the libvirt hook stayed root

- **Found by:** an independent model tester of the access rules.
- **Symptom:** With an unknown key in `client.toml`, the hook parsed the domain's XML as root.
- **Cause:** Every error counted as a key that root owns.
- **Fix:** The hook then finds the host's key by its name. Without a key it becomes the owner of the link
  directory, or `nobody`. Failing instead would stop domains that have no volume.
- **Cost:** None.
- **Test:** `test_hook_drops_root_with_an_invalid_configuration`.

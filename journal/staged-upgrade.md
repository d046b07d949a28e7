# Upgrades that change the wire format

Wire formats 1 and 2 refuse each other. The package restarted the daemons at each upgrade, which would
have cut the first host off, and stalled its guests until the last host was upgraded.

| Option | Between installation and switch | Result |
|---|---|---|
| Replace the programs and skip the restart | The CLI and the libvirt hook cannot reach the running daemons, so no VM starts or migrates. A crash, reload or reboot moves one host to the new version, which converts its stores for good. | Rejected |
| Start the daemons from a versioned path | Covers crashes, but not the CLI, and the installed release has no such path. | Rejected |
| `dpkg-divert` in `preinst`, and `remora-activate` | Every program stays the previous one. | Chosen |

The diversions come from the previous package's file list, so a file that the new version drops also stays.
`tests/package/test_staging.py` runs the real dpkg with a mock of the previous package and of systemd.

## The switch

`tests/integration/test_upgrade.py` switches five hosts from commit 0203682, under checked NBD and
vhost-user load: by the dev supervisor's restart, by SIGHUP, with one host early, and with one host late.
No connection closed and no request failed, without any change to the handover.

Two messages were wrong. `status` said that a host with the previous version "does not answer", and
the CLI advised starting a placement service that was running. Both now name the version and the remedy.

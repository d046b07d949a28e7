# G64: an outdated address key blocked every later recovery

- **Found by** the simulator.
- **Symptom:** `metadata recover` on a healthy cluster called a running host at its former address, and asked for `--lost`.
- **Cause:** etcd applied the address publication of the host's former process late, after the first recovery. The later
  write outranked the host's record, and a host corrects that key only while the metadata is frozen.
- **Fix:** unless the metadata is frozen, an address key counts only for a host whose record has no address.
- **Cost:** none known.
- **Test:** `RecoveryIgnoresADelayedPublicationOfAnAddress`.

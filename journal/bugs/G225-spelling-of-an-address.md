# G225, W202, G231: two spellings of an address counted as two addresses

**Found by** an independent model tester, on the real programs.

**Symptom.** A host with an empty disk and `listen_address = "[0:0:0:0:0:0:0:1]:7400"` refused to start, as a duplicate of itself.

**Cause.** Its record has the address as the socket reports it, and the check compared that with the configuration's text. A port with a leading zero had the same effect.

**Fix.** `base/network_address.h` gives each address one spelling. The daemons apply it to `listen_address` and `replaced_address` when they read them.
The same mistake elsewhere, of which another independent model tester showed W202 and G231:

| Comparison | Effect |
|---|---|
| The leader's address with `listen_address` | `placement_leader` was 0 on the leader. |
| W202: endpoints of etcd and placement with the hosts' addresses and `host_aliases` | Maintenance could be granted to a host that the quorum needed. |
| G231: an endpoint of etcd with the IPs in its certificate, in gRPC | Nothing could reach that member. |
| A reloaded `listen_address` with the running one | The reload was refused, because the address was in use. |
| An IP with the loopback address | The default `http_address` was on 127.0.0.1, and `/metrics` accepted any `Host` header. |
| The addresses of `cluster init` with each other, and `join --address` with them | A duplicate was accepted, and a listed address was refused. |

**Cost.** A daemon that spells `[::1]` differently now has its default `http_address` on `[::1]`. An IPv4-mapped address still differs from its IPv4 form.

**Tests.** `SpellsAddressesAsASocketDoes`, `IgnoresTheSpellingOfAnIp`, `VerifiesTheCertificateOfAnIpInAnySpelling`,
`HasOneSpellingForEachAddress` and `test_cluster_commands_refuse_bad_input_and_change_nothing`.

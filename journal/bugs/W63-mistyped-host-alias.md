# W63: a mistyped `host_aliases` entry disabled the control-plane guard

**Found by** an independent model tester of the operator's tools. With `" IP=host1"`, `"IP:PORT=host1"` or `"IP=Host1"`, the host of
the only etcd member got a grant.

**Cause.** The address was not validated, and an alias that matched nothing was ignored. An IPv6 alias matched only with brackets.

**Fix.** The configuration refuses a malformed address, and one address for two hosts. The guard refuses every grant while an
endpoint's alias names an unknown host. It refuses a host with an alias that matches no endpoint, if etcd or placement has an
endpoint on no host and none on this one. The first fix did not separate the two, so a placement endpoint hid a mistyped etcd alias.
Case and brackets are ignored.

**Cost.** A placement service with a malformed entry no longer starts. The alias of a removed host must be deleted if its
endpoint stays in use. So must an unused alias, if etcd or placement also runs on a machine that is no host.

**Tests.** `HostAliasTest`, `ConfigTest.ValidatesHostAliases`.

**More tests:** `RefusesAPlacementHostWhoseEtcdAliasMatchesNoEndpoint`.

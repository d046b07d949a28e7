# W6: a hypervisor's failed command ran later

**Found by** an independent model tester of the protocol.

**Cause.** The deadline started after the authorization, which reads etcd and calls hosts.

**Fix.** The service creates `CommandLimits` when a request arrives, and passes it to the command.

**Test.** `test_hypervisor_command_that_failed_during_its_authorization_has_no_effect`.

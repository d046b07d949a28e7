# W25: two hosts fenced one dead owner

**Found by** a model review of the recorded faults, and reproduced by an independent model tester of the protocol.

**Cause.** The second command was authorized against the dead owner, then read the record again and fenced the first
winner.

**Fix.** A command checks its permission against each record that it acts on, and its request to the host is bound to
that record.

**Tests.** `test_only_one_of_two_hypervisors_fences_a_stopped_owner`.

# Journal

Each file records a decision or an investigation: the options, measurements and failures. Figures and names are
those of its time. The [manual](../README.md#documentation) describes the current version. The testers and reviewers that
these files name are language models.

## Replication and ownership

- [commit-on-any-three](commit-on-any-three.md): Why a write commits on any three members, with a spare.
- [handover-and-takeover](handover-and-takeover.md): Changing the owner through the stream, or through etcd.
- [migration-pause](migration-pause.md): The pause when many VMs migrate at once.
- [takeover-with-dead-members](takeover-with-dead-members.md): Takeovers beside dead members, rollbacks and a restored etcd.
- [command-deadlines](command-deadlines.md): Why a failed command cannot act later.
- [fill-by-version](fill-by-version.md): Copying chunks by version while writes continue.
- [fill-at-scale](fill-at-scale.md): A fill whose cost does not grow with the volume.
- [copy-rate](copy-rate.md): Feedback control of the copy rate, and fair shares of a store.
- [copy-control](copy-control.md): Controlling copies in windows of 5 ms.
- [copy-control-by-cause](copy-control-by-cause.md): Slowing copies down only for delays that they cause.
- [copy-cost](copy-cost.md): The CPU time and device reads of a copy, catch-up, and the working set.
- [copy-path](copy-path.md): Copies on worker threads, larger slices, and what limits their rate.
- [log-shedding](log-shedding.md): Three logs instead of four on a congested link, and why that was deleted.
- [local-reads](local-reads.md): Keeping reads local beside a long tail.
- [clones](clones.md): A parent reference and one cache per host.
- [snapshot-protocol](snapshot-protocol.md): Taking a snapshot of one instant.
- [snapshot-reads](snapshot-reads.md): Reading snapshots and ancestors by the rules of an owner.
- [snapshot-streams](snapshot-streams.md): Sending snapshots through a pipe.
- [volume-resize](volume-resize.md): Growing a volume that is in use.
- [witnesses](witnesses.md): Membership changes that need no trust in etcd.
- [lease-margin](lease-margin.md): The read lease's margin for slewed clocks.
- [restart-evidence](restart-evidence.md): Proving that a restarted replica was not rolled back.
- [bad-links](bad-links.md): Probes before a change of owner, partial partitions, packet loss and saturated links.
- [crash-with-guest-memory](crash-with-guest-memory.md): A crash whose stall does not grow with the guests' memory.
- [simulator-triage](simulator-triage.md): Failing seeds after the witness redesign, by cause.
- [fence-as-takeover](fence-as-takeover.md): Fencing a source without ending its destination's guest.
- [command-tokens](command-tokens.md): Revoking a swap that a failed command has sent.
- [replica-reuse](replica-reuse.md): Repairing into a retained replica.
- [loss-after-repair](loss-after-repair.md): Why a volume needed a salvage just after its repair.
- [commit-across-domains](commit-across-domains.md): Why a commit needs two domains, or two zones.
- [command-preconditions](command-preconditions.md): Enforcing a command's preconditions in its swap.
- [snapshot-dependents](snapshot-dependents.md): How a snapshot's members know of its clones.

## Store and devices

- [log-structured-store](log-structured-store.md): Why the store is a log.
- [attestation](attestation.md): Distinguishing bit rot from a torn write at the log's end.
- [block-map](block-map.md): A block map that does not fit in memory.
- [page-log](page-log.md): One device read for a cold lookup.
- [recycling](recycling.md): Writing over garbage instead of cleaning.
- [bounded-map-work](bounded-map-work.md): Bounding the map's work for discards and deletions.
- [map-at-scale](map-at-scale.md): The map's write amplification at a host's full size.
- [write-throttle](write-throttle.md): Backpressure by the block.
- [discards](discards.md): Telling an SSD what is free.
- [file-growth](file-growth.md): The cost of growing the data file.
- [full-file-system](full-file-system.md): Pausing a store whose file system is full.
- [store-under-a-full-host](store-under-a-full-host.md): Why stores that were 75% full refused writes.
- [several-devices](several-devices.md): One store for each device of a host.
- [hung-devices](hung-devices.md): Confining a hung device to its store.
- [formatting-stores](formatting-stores.md): When a store may be formatted.
- [store-snapshots](store-snapshots.md): Retaining block versions for snapshots.
- [map-reserve](map-reserve.md): Free segments that the map may have to borrow.

## Placement and fleets

- [placement-per-volume](placement-per-volume.md): Placing whole volumes in distinct domains.
- [placement-control-loop](placement-control-loop.md): One planner for locality, repair and drains.
- [feature-measurements](feature-measurements.md): Single runs of commands, snapshots, clones, zones, frontends, restarts, OpenStack's calls and the store.
- [fleet-control-plane](fleet-control-plane.md): One leader for 1,800 hosts and 250,000 volumes.
- [fleet-connections](fleet-connections.md): A host's sockets and watches in a large fleet.
- [repair-targets](repair-targets.md): Spreading a device's repair over many hosts.
- [domain-groups](domain-groups.md): Patching several racks together, and the chance of loss.
- [zones](zones.md): Letting all copies follow a VM that moves far away.
- [maintenance-and-balance](maintenance-and-balance.md): Maintenance grants, patch plans, admission and balance.
- [drain-tail](drain-tail.md): Slow targets, stragglers, and room for arriving guests.
- [step-pacing](step-pacing.md): The latency of commands during many drains.
- [placement-by-load](placement-by-load.md): Choosing stores by request rate too.
- [space-allowance](space-allowance.md): A limit on overcommit, and who waits in a full store.
- [overfull-cluster](overfull-cluster.md): A cluster that is fuller than the sizing rule allows.
- [fleet-simulation](fleet-simulation.md): The first, accelerated fleet simulation.
- [patch-cycles](patch-cycles.md): Its replacement: patch cycles on a virtual clock.
- [real-fleet](real-fleet.md): Runs with 600 and 1,800 real daemons.
- [power-cut](power-cut.md): Why hosts that start together overloaded etcd.
- [etcd-history](etcd-history.md): Bounding the size of etcd.
- [space-admission](space-admission.md): One admission for flattens, rollbacks, restores and imports.

## Metadata, backup and recovery

- [etcd-client](etcd-client.md): The choice of etcd client.
- [etcd-overload](etcd-overload.md): etcd's load after a restart of all hosts.
- [metadata-recovery](metadata-recovery.md): Rebuilding etcd's records from the hosts.
- [online-backup](online-backup.md): Exporting volumes that are in use.
- [salvage](salvage.md): Copying what remains after the loss of three hosts.
- [proof-by-members](proof-by-members.md): Proving a recovered record by its members.
- [recorded-deletions-and-generations](recorded-deletions-and-generations.md): Recording what a recovery used to infer.
- [resuming-a-recovery](resuming-a-recovery.md): Finishing a recovery that was killed.

## Guests

- [nbd-server](nbd-server.md): The NBD server, and writes of closed connections.
- [vhost-user-blk](vhost-user-blk.md): The vhost-user-blk frontend.
- [dirty-log-after-a-disconnection](dirty-log-after-a-disconnection.md): Guest memory after a daemon's crash during a live migration.
- [libvirt-hook](libvirt-hook.md): Attaching and migrating from libvirt's hook.
- [one-writing-instance](one-writing-instance.md): Letting only one instance of a VM write.
- [vhost-user-connection-state](vhost-user-connection-state.md): A vhost-user connection that outlasts any crash.
- [libvirt-hot-plug](libvirt-hot-plug.md): Adding a volume to a running domain.
- [openstack](openstack.md): Who decides ownership under Cinder and Nova, and what their calls cost.
- [client-descriptors](client-descriptors.md): Every descriptor that a client can pass, and what it could block.
- [proof-of-a-save](proof-of-a-save.md): Restoring a domain only with proof that it ended in that save.
- [status-history](status-history.md): Reading every version of libvirt's status file.
- [cinder-deletion-records](cinder-deletion-records.md): What permits the Cinder driver to destroy data.

## Threads, network and latency

- [reactor](reactor.md): The event loop.
- [write-roofline](write-roofline.md): What a write costs, and the variants tried on a full host.
- [io-threads](io-threads.md): A host's threads and their bottlenecks.
- [shared-cores](shared-cores.md): How I/O threads get a core beside busy guests.
- [volume-thread](volume-thread.md): What the slowest writes of `real` wait for.
- [send-offload](send-offload.md): Sending on workers, the other options timed on `real`, and starved guest threads.
- [closed-loop-polling](closed-loop-polling.md): Priority and polling on idle hosts.
- [core-rotation](core-rotation.md): Why real-time threads migrate, and when they have the priority.
- [long-waits](long-waits.md): Taking real-time priority only after long waits.
- [write-path](write-path.md): The profile and roofline of a write's threads, each change alone, and what stands in the way.
- [delay-window](delay-window.md): The fair share's window at high latencies, and simultaneous probes.
- [movable-volumes](movable-volumes.md): Moving a busy volume to another thread.
- [copies-and-tls-records](copies-and-tls-records.md): Buffers by reference, and a TLS record layer.
- [sharing-a-host](sharing-a-host.md): Stall detection, and isolation between volumes.
- [one-rpc-layer](one-rpc-layer.md): One RPC layer for peers, control and the CLI.
- [tls-cipher](tls-cipher.md): A faster AES-GCM behind OpenSSL.
- [owner-throughput](owner-throughput.md): The owner's throughput, and its latency on tmpfs.
- [tail-latency](tail-latency.md): The components of the write p99.
- [cli-start-up](cli-start-up.md): The CLI's start-up time.

## Operations

- [set-up-and-packaging](set-up-and-packaging.md): Cluster set-up and the Debian package.
- [access-control](access-control.md): Roles, and the revocation of certificates.
- [input-checks](input-checks.md): Validation of domain names and imported images.
- [planned-restart](planned-restart.md): Keeping guests' connections across a restart.
- [staged-upgrade](staged-upgrade.md): Upgrades that change the wire format.
- [release-commits](release-commits.md): The commit of each release.
- [metrics](metrics.md): Metrics and the status page.
- [health-conditions](health-conditions.md): Health from one list of conditions.
- [slow-members](slow-members.md): Identifying slow members.
- [event-log](event-log.md): Recording who moved or fenced a volume.
- [wire-format-3](wire-format-3.md): Dropping the code for older daemons.
- [typed-errors](typed-errors.md): Errors with a reason and an outcome.
- [store-erasure](store-erasure.md): Overwriting a drained store.

## Tests and reviews

- [simulator](simulator.md): The simulator's design, findings and limits.
- [fault-harness](fault-harness.md): Fault injection into real daemons.
- [dev-cluster](dev-cluster.md): Identifying a dev cluster's processes and ports.
- [power-loss-test](power-loss-test.md): Testing syncs on real file systems.
- [real-guests](real-guests.md): Tests with real guests under QEMU.
- [ci-lanes](ci-lanes.md): Running CI's stages concurrently.
- [external-assumptions](external-assumptions.md): Assumptions about etcd, RocksDB, the kernel and QEMU.
- [promise-audit](promise-audit.md): Each release's audit of the four promises.
- [destructive-steps](destructive-steps.md): Each step that destroys data, and its required evidence.
- [code-structure](code-structure.md): Where rules, retries and command logic live.
- [safety-review](safety-review.md): A review of the direct handover and of changed fault tests.
- [test-review](test-review.md): Whether changed tests stayed as strict.
- [hung-test](hung-test.md): A test that blocked CI for 32 minutes.
- [contract-limits](contract-limits.md): Which limits no design removes.
- [simulated-transfers](simulated-transfers.md): Rollbacks, restores and snapshot attachments in the simulator.
- [test-review-after-0.5](test-review-after-0.5.md): A second reader's verdict on each test that the fixes changed.
- [flaky-tests](flaky-tests.md), [flaky-tests-a-to-m](flaky-tests-a-to-m.md), [flaky-tests-n-to-z](flaky-tests-n-to-z.md): Tests that failed only on a loaded machine.
- [flaky-guest-tests](flaky-guest-tests.md): Races in the tests with real guests, and libvirt's repeated probes.

## Benchmarks

- [where-the-time-goes](where-the-time-goes.md): A drain's phases and waits on the rig and on separate machines, beside the hardware's limit.
- [baseline](baseline.md): The first complete version's figures.
- [benchmark-shapes](benchmark-shapes.md): Drains of large volumes and full hosts.
- [real-host-benchmark](real-host-benchmark.md): A drain with dense data, a cold map and busy guests.
- [release-figures](release-figures.md): The commits and runs behind the figures of 0.5.0, and earlier figures.
- [load-generator](load-generator.md): The load generator's own limit.
- [read-checker](read-checker.md): Checking every read while timing.

## Bugs

[bugs/](bugs/README.md) has one report for each bug: its cause, its fix and its tests.

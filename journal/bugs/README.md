# Bug reports

Each file gives the cause, the fix and its tests.

## Open

The README's [known issues](../../README.md#known-issues) state the main ones for users.

| Id | Trigger | Effect |
|---|---|---|
| [N47](N47-revoked-server-certificate.md) | A client's directory lacks the revocation of a server's certificate | That server can give the client false answers, but executes no command |
| [G1](G1-refused-record.md), rest; [G2](G2-overfull-deadlock.md), [G24](G24-another-writer-takes-the-reserve.md) | A cluster is above 80%, a guest grows faster than copies move, or another writer keeps a thin store's file system full | Growing volumes wait for space that the cluster has elsewhere. On such a file system, sometimes discards do too |
| [G85](G85-full-thin-store-stops-cleaning.md), rest | A thin store that does not recycle starts on a full file system without a reserved segment | Writes wait until space is freed |
| [L146](L146-G220-sampled-status-file.md), rest | libvirt cannot create its status file during a whole memory snapshot, for a cause other than a lack of space or a second without inodes, and the instance is saved later | `virsh restore` accepts the snapshot's image after later writes |
| [L147](L127-L147-writes-with-a-saved-id.md), rest | An instance with a memory snapshot of 0.5.0 ends before `remora-activate` has run on its host | The same |
| [L158](L158-salvage-lost-with-etcd.md) | etcd loses its data after a salvage, while members with later writes are down | A forced deletion destroys those writes |
| [L159](L159-export-reads-lost-writes.md), rest | An export ends between the return of a host with lost writes and its first report (from reading) | The image can have those writes instead of later ones |
| [W216](W216-salvage-after-a-recorded-end.md), rest | A salvage's only survivor has a write after a flatten, but not the flatten's (from reading) | Chunks that are reported as outdated have zeros instead of the parent's blocks |
| [L87](L87-late-swap-error.md), possible rest | An instance is rescued and unrescued after nova-compute failed at a swap's pivot (from reading) | It may start on the old volume |
| [W212](W212-late-detection-of-a-rollback.md) | etcd's data directories are rolled back, and processes that know nothing newer use it first | Commands act on old records until a host detects it |
| [G246](G246-duplicate-host-with-the-same-address.md) | A second machine has a host's name, key and address, or starts after a loss of etcd | It starts, and the two daemons fence each other |
| [W213](W213-failed-transfer-label.md), rest | An operator attaches a volume after its revert or reimage was killed, or had an unknown outcome (from reading) | The Cinder driver's next transfer or deletion fences that client |
| [G249](G249-claim-without-release.md) | libvirtd ends during a domain's start | No other domain on that host can use its volumes until the claim is removed |
| [G253](G253-export-during-a-stalled-repair.md) | A detached volume's repair waits for members that are down | Its export fails; a salvage works |
| [G255](G255-repeated-recovery-waits-for-a-lost-host.md) | A repeated recovery restores a volume that the first omitted, with `--lost` for a member's host | Its takeover waits until that host starts or is removed, and the reason names neither remedy |
| [K18](K18-nested-transactions.md), [W210](W210-restore-detection-ends-silently.md) | Any certificate that etcd 3.4.23 accepts | It can change any key. 3.4.45 fixes that, but hides a restore of etcd from the daemons |
| [L13](L13-connection-keeper.md), rest | The daemon and the keeper both end during a vhost-user migration | The guest can run with stale memory |
| [G114, K10](G114-K10-upgrade-from-0.4.1.md) | An upgrade from 0.4.1: a volume is attached between the check and the switch, or a domain stops in the last 3 s before its host's activation | The volume waits, or stays attached |
| [G161](G160-G161-remaining-refusals-of-a-rollback.md), rest | A command of 0.5.0 flattens a clone, or a rollback's owner runs 0.5.0 | It can be refused although it fits |
| [G189](G189-rollback-to-a-damaged-snapshot.md), rest | A block is lost between a rollback's two passes, or its host runs 0.5.0 | The volume stays `importing` |
| [G207](G189-rollback-to-a-damaged-snapshot.md), rest | The placement leader changes while a rollback verifies its snapshot | A deletion of that snapshot succeeds, and the rollback fails |
| [G86](G86-repeated-migration-reuses-an-attachment.md), rest | A migration's destination reboots before it returns the volume | The source waits for `volume abort-migration` |
| [G229](G229-resume-before-the-reconnection.md) | The daemon and keeper end while a vhost-user guest is paused, and it resumes before QEMU 7.2 has reconnected | Its disk waits until another suspend and resume |
| [G234](G234-hot-plugged-disk-never-reconnects.md) | The daemon and keeper end under a vhost-user disk that libvirt 9.0 has hot-plugged | Its requests wait until the domain migrates or restarts |
| [G235](G235-hot-plug-after-libvirtd-restart.md), rest | libvirtd 9.0 restarts under a domain without a NUMA cell | It accepts no further vhost-user disk until then |
| [G239](G239-writes-starve-on-a-slow-etcd.md), rest | etcd's latency is about 5 s | Commands fail after 10 to 51 s, mostly without naming etcd |
| [G103](G102-G103-rollback-or-flatten-without-space.md), rest | A guest grows during a flatten in an overcommitted cluster | The flatten fills the stores, and cannot be cancelled |
| [G155](G154-G155-loss-of-one-of-two-zones.md), rest | The owner of a `spread` volume fails within 2 s of the other zone | The volume waits |
| [G151](G107-G151-G152-ancestors-need-etcd.md), rest | A clone migrates without a preparation to a host that cannot reach its parent | It succeeds, and inherited reads wait |
| [G212](L59-deletion-destroys-unsalvaged-writes.md), rest | A recovery restores a deleted clone whose parent is gone | It is reported as incomplete, and its inherited reads wait |
| [G156](G156-repair-beside-a-full-store.md), rest | A guest grows faster than a repair into its host's other store | Two complete copies remain |
| [P37](../delay-window.md) | A volume's latency exceeds 20 ms for a second (shown in a model), as probably with 600 hosts on noisy machines | Its delay window closes, and a database falls seconds behind |
| [K24](K24-hosts-that-start-together.md), rest | 1,800 hosts start at once | Fixed with 600 real hosts, and unverified at that size |
| [K25](K25-concurrent-drains.md), rest | Over a hundred of 1,800 hosts drain at once | The same |
| [P38](P38-needless-real-time-priority.md), rest | A host is saturated; a hypervisor steals a core or more | Peak writes are a fifth lower than in 0.5.0; four databases fall seconds behind |
| [P19](P19-real-time-priority.md), rest | A guest's thread shares busy cores | Its write p99 is several milliseconds |
| [P32](P32-copies-of-discarded-ranges.md), rest | Large ranges were discarded beside snapshots | Copies, `verify` and `send` take time in proportion to them |
| [L80](L80-one-domain-acknowledges.md), rest | A domain with three members is lost during a move; a takeover reaches only one domain | The volume needs a salvage; the adopted writes are in that domain only |
| [G95](G95-planner-does-not-finish.md), rest | A repair's targets keep dying until the volume lists 15 members | It waits for one to return |
| [A18](A18-block-status-delays-other-volumes.md), rest | An NBD client floods `BLOCK_STATUS` | Other volumes of its thread are delayed |
| [G8](G8-map-competes-for-free-segments.md), rest | Another writer fills the map's file system between two checkpoints | Writes wait for space there |
| [G90](G90-recovery-exceeds-request-size.md), rest | etcd's quota is below its default, and a recovery's records exceed it (from reading) | It fails after its seal |
| [G16](G16-crash-under-a-running-guest.md) | A daemon crashes under a libvirt domain with NBD disks | The guest pauses, or gets errors |
| [G62](G62-retained-replica-blocks-repair.md) | A repair fits only in place of a replica that was removed before a metadata recovery | It waits for space |
| [G52](G52-removed-hosts-in-a-backup.md) | A recovery uses a backup from before a `host remove` that ran under 0.4.0 | That host needs `--lost` |
| [P1](P1-limit-lengthens-pause.md), [P16](P10-copies-delay-guests.md) | An NBD volume has an I/O limit (with an iothread, also under libvirt: P27); many hosts copy on one disk | The pause can exceed 50 ms |
| [P10](P10-copies-delay-guests.md) | A repair runs on a device that cannot serve both its guests and a quarter of `copy_rate_min` | Guests' requests are delayed |

These have no report of their own:

| Trigger | Effect |
|---|---|
| One run of the OpenStack demo over NBD, on an overloaded machine | A guest's writes made no progress for 120 s. It has not recurred, and the cause is unknown. |
| K26: thin stores on one disk drain under a database's load | It takes minutes. |
| K31: the hook's background process is killed | Writes wait in a migration, and the next save has no proof. |
| Four databases drain while the hypervisor steals half a core | One run had a pause of 65 ms, which was not traced. |
| 36 of 600 hosts drain on saturated machines | Up to 20 volumes were briefly `volume_copies_critical`, which was [not traced](../real-fleet.md#results). |
| A cluster with 1,048,576 snapshots is drained | 3,778 of 8,192 volumes had moved after 420 s, and etcd used 15 GiB of memory. |

### What was tried

Every bug of the reports below is fixed, except for what the tables above list.

| Outcome | Open bugs, or their rests |
|---|---|
| A fix was tried, and failed or cost more than it gained | L80, P38, P19, P1, P27, G234 |
| remora cannot fix it; the report says why | L13, L147, N47, K18, W210, G52, G235 |
| Examined, but no fix was built | L146, W213, G249, G253, G255, K31, G2, G8, G16, G24, G62, G85, G86, G155, G156, G207, G212, G229, P32, P37 |
| No time after the main fix, or at all | L87, L158, L159, W212, W216, G246, K10, A18, G1, G90, G95, G103, G114, G151, G161, G189, G239, P10, P16, K26, the last three rows above, and K24 and K25 at full size |
| Never reproduced | The stall of the OpenStack demo |

Each has an expected-failure test, except for the rests of L87, L159, W213, W216 and K10, which are from reading, and for P16, P19, K24 to K26 and the other rows without an id, which concern speed or scale or were never reproduced.

## All reports

- **Lost or wrong data:** [L1-cleaner-read-error](L1-cleaner-read-error.md), [L2-write-lost-in-automatic-abort](L2-write-lost-in-automatic-abort.md),
  [L3-closed-connection-order](L3-closed-connection-order.md), [L4-activation-revives-fenced-domain](L4-activation-revives-fenced-domain.md),
  [L5-outdated-detached-record](L5-outdated-detached-record.md), [L6-orphan-deleted-without-marker](L6-orphan-deleted-without-marker.md),
  [L7-unproven-records](L7-unproven-records.md), [L8-deletion-of-a-served-volume](L8-deletion-of-a-served-volume.md), [L9-foreign-store](L9-foreign-store.md),
  [L10-dead-owner-is-not-repaired](L10-dead-owner-is-not-repaired.md), [L11-write-past-used-ring](L11-write-past-used-ring.md),
  [L12-log-mark-after-reconnection](L12-log-mark-after-reconnection.md), [L13-connection-keeper](L13-connection-keeper.md),
  [L14-unfinished-libvirt-migration](L14-unfinished-libvirt-migration.md), [L15-export-checksums](L15-export-checksums.md),
  [L16-long-export-chain](L16-long-export-chain.md), [L17-damage-per-block](L17-damage-per-block.md), [L18-old-copy](L18-old-copy.md),
  [L19-restored-snapshot](L19-restored-snapshot.md), [L20-lost-rolled-back-store](L20-lost-rolled-back-store.md),
  [L21-split-write-repeated](L21-split-write-repeated.md), [L22-export-from-fenced-owner](L22-export-from-fenced-owner.md),
  [L23-overwrite-before-verification](L23-overwrite-before-verification.md), [L24-suspended-restore](L24-suspended-restore.md),
  [L25-truncated-base](L25-truncated-base.md), [L26-base-from-another-history](L26-base-from-another-history.md),
  [L27-stale-permission-to-claim](L27-stale-permission-to-claim.md), [L28-fenced-owner-returns](L28-fenced-owner-returns.md),
  [L29-late-discard](L29-late-discard.md), [L30-refused-copy](L30-refused-copy.md), [L31-repeated-generation](L31-repeated-generation.md),
  [L32-deleted-log](L32-deleted-log.md), [L33-salvage-omits-successor-write](L33-salvage-omits-successor-write.md),
  [L34-takeover-abandons-missing-stores](L34-takeover-abandons-missing-stores.md), [L35-cleanup-deletes-restored-volume](L35-cleanup-deletes-restored-volume.md),
  [L36-base-replaced-during-restore](L36-base-replaced-during-restore.md), [L37-fenced-domain-migrates](L37-fenced-domain-migrates.md),
  [L38-nbd-destination-after-failed-migration](L38-nbd-destination-after-failed-migration.md), [L39-abort-during-detach](L39-abort-during-detach.md),
  [L39-stale-source-keeps-disk](L39-stale-source-keeps-disk.md), [L40-reload-forgets-paused-guest](L40-reload-forgets-paused-guest.md),
  [L41-late-removal](L41-late-removal.md), [L42-restore-reopened-image](L42-restore-reopened-image.md), [L43-restore-holds-volume](L43-restore-holds-volume.md),
  [L44-unopened-store-is-unsurveyed](L44-unopened-store-is-unsurveyed.md), [L45-write-of-a-disconnected-client](L45-write-of-a-disconnected-client.md),
  [L46-removal-during-an-etcd-disk-stall](L46-removal-during-an-etcd-disk-stall.md), [L47-deleted-map](L47-deleted-map.md),
  [L48-outdated-tombstone](L48-outdated-tombstone.md), [L49-rolled-back-store-surveyed](L49-rolled-back-store-surveyed.md),
  [L50-outdated-salvage](L50-outdated-salvage.md), [L51-slow-hook](L51-slow-hook.md), [L52-import-signature-variants](L52-import-signature-variants.md),
  [L53-fenced-source-takes-volume-back](L53-fenced-source-takes-volume-back.md), [L54-replacement-on-previous-version](L54-replacement-on-previous-version.md),
  [L55-nbd-write-repeated-over-a-zeroing](L55-nbd-write-repeated-over-a-zeroing.md), [L56-absent-hosts-counted-as-removed](L56-absent-hosts-counted-as-removed.md),
  [L57-replaced-store-counted-as-surveyed](L57-replaced-store-counted-as-surveyed.md),
  [L58-forced-deletion-beside-silent-hosts](L58-forced-deletion-beside-silent-hosts.md),
  [L59-deletion-destroys-unsalvaged-writes](L59-deletion-destroys-unsalvaged-writes.md), [L60-corrupt-tail-record](L60-corrupt-tail-record.md),
  [L61-image-marked-corrupt](L61-image-marked-corrupt.md), [L62-export-opened-for-writing](L62-export-opened-for-writing.md),
  [L63-restart-between-heartbeats](L63-restart-between-heartbeats.md), [L64-volume-mirrored-onto-itself](L64-volume-mirrored-onto-itself.md),
  [L65-repeated-write-behind-the-budget](L65-repeated-write-behind-the-budget.md), [L66-omitted-volume-deletes-itself](L66-omitted-volume-deletes-itself.md),
  [L67-superseded-tombstones](L67-superseded-tombstones.md), [L68-replayed-tombstones](L68-replayed-tombstones.md),
  [L69-saved-state-on-a-recreated-volume](L69-saved-state-on-a-recreated-volume.md), [L70-hidepid-hides-qemu](L70-hidepid-hides-qemu.md),
  [L71-format-erases-evidence-of-loss](L71-format-erases-evidence-of-loss.md), [L72-failed-freeze-is-forgotten](L72-failed-freeze-is-forgotten.md),
  [L73-write-completed-by-sequence](L73-write-completed-by-sequence.md), [L74-flatten-releases-needed-ancestor](L74-flatten-releases-needed-ancestor.md),
  [L75-attach-entered-rollback](L75-attach-entered-rollback.md), [L76-rollback-permits-parent-deletion](L76-rollback-permits-parent-deletion.md),
  [L77-recovery-permits-parent-deletion](L77-recovery-permits-parent-deletion.md), [L78-outdated-leader-deletes-parent](L78-outdated-leader-deletes-parent.md),
  [L79-durability-ignores-ancestors](L79-durability-ignores-ancestors.md), [L80-one-domain-acknowledges](L80-one-domain-acknowledges.md),
  [L81-L82-salvage-omits-ancestors](L81-L82-salvage-omits-ancestors.md), [L83-forwarded-reads-skipped-barriers](L83-forwarded-reads-skipped-barriers.md),
  [L84-guest-undoes-migrate-command](L84-guest-undoes-migrate-command.md), [L85-pause-outlives-its-process](L85-pause-outlives-its-process.md),
  [L86-two-lost-stores-of-three](L86-two-lost-stores-of-three.md), [L87-late-swap-error](L87-late-swap-error.md), [L88-restored-database](L88-restored-database.md),
  [L89-unmanaged-snapshot](L89-unmanaged-snapshot.md), [L90-last-connection-keeps-a-writer](L90-last-connection-keeps-a-writer.md),
  [L97-operators-clone-snapshot](L97-operators-clone-snapshot.md), [L98-unconfirmed-cinder-snapshot](L98-unconfirmed-cinder-snapshot.md),
  [L103-memory-snapshot-restored](L103-memory-snapshot-restored.md), [L104-hot-plug-beside-a-running-source](L104-hot-plug-beside-a-running-source.md),
  [L105-start-adopts-a-connected-client](L105-start-adopts-a-connected-client.md), [L106-abort-of-an-unrecorded-migration](L106-abort-of-an-unrecorded-migration.md),
  [L107-L108-superseded-receive](L107-L108-superseded-receive.md),
  [L119-recovery-restores-a-failed-clone-without-its-parent](L119-recovery-restores-a-failed-clone-without-its-parent.md),
  [L125-L128-restore-without-proof](L125-L128-restore-without-proof.md), [L127-L147-writes-with-a-saved-id](L127-L147-writes-with-a-saved-id.md),
  [L146-G220-sampled-status-file](L146-G220-sampled-status-file.md), [L149-L150-deletion-after-a-salvage](L149-L150-deletion-after-a-salvage.md),
  [L158-salvage-lost-with-etcd](L158-salvage-lost-with-etcd.md), [L159-export-reads-lost-writes](L159-export-reads-lost-writes.md),
  [L160-salvage-reads-unreported-lost-writes](L160-salvage-reads-unreported-lost-writes.md).
- **Wrong results of commands and reports:** [W1-abort-during-a-takeover](W1-abort-during-a-takeover.md),
  [W2-fence-misses-a-destination](W2-fence-misses-a-destination.md), [W3-repeated-fence](W3-repeated-fence.md),
  [W4-failed-migration-takes-over-later](W4-failed-migration-takes-over-later.md), [W5-failed-abort-stays-pending](W5-failed-abort-stays-pending.md),
  [W6-deadline-after-authorization](W6-deadline-after-authorization.md), [W7-unknown-outcome-of-a-direct-migration](W7-unknown-outcome-of-a-direct-migration.md),
  [W8-resume-after-a-takeover](W8-resume-after-a-takeover.md), [W9-hook-infers-vm-state](W9-hook-infers-vm-state.md),
  [W12-refused-start-takes-boot-disk](W12-refused-start-takes-boot-disk.md), [W14-deposed-leader-keeps-serving](W14-deposed-leader-keeps-serving.md),
  [W15-safe-to-reboot-without-spare](W15-safe-to-reboot-without-spare.md), [W16-grant-misses-migration](W16-grant-misses-migration.md),
  [W17-resumed-source-ignores-grant](W17-resumed-source-ignores-grant.md), [W18-hook-outlives-cycle](W18-hook-outlives-cycle.md),
  [W19-grant-without-holder](W19-grant-without-holder.md), [W20-W22-deleted-volumes-return](W20-W22-deleted-volumes-return.md),
  [W21-foreign-backup](W21-foreign-backup.md), [W24-revived-policies](W24-revived-policies.md), [W25-two-hosts-fence-one-owner](W25-two-hosts-fence-one-owner.md),
  [W26-fence-of-an-older-release](W26-fence-of-an-older-release.md), [W27-damage-marks-after-a-crash](W27-damage-marks-after-a-crash.md),
  [W28-lazy-unmount](W28-lazy-unmount.md), [W29-read-state-of-a-removed-member](W29-read-state-of-a-removed-member.md),
  [W30-resize-of-a-saved-guest](W30-resize-of-a-saved-guest.md), [W32-discard-exit-code](W32-discard-exit-code.md),
  [W33-outdated-status-figures](W33-outdated-status-figures.md), [W34-plan-misses-direct-handover](W34-plan-misses-direct-handover.md),
  [W35-partial-publication](W35-partial-publication.md), [W36-spare-lost-during-maintenance](W36-spare-lost-during-maintenance.md),
  [W37-outdated-size-on-a-destination](W37-outdated-size-on-a-destination.md), [W39-command-during-precopy](W39-command-during-precopy.md),
  [W40-preparation-before-the-domain](W40-preparation-before-the-domain.md), [W42-release-of-another-attachment](W42-release-of-another-attachment.md),
  [W43-failed-preparation-cancels-a-later-one](W43-failed-preparation-cancels-a-later-one.md), [W44-resent-migration](W44-resent-migration.md),
  [W45-release-without-a-quorum](W45-release-without-a-quorum.md), [W46-late-host-command](W46-late-host-command.md),
  [W47-fence-after-a-placement-restart](W47-fence-after-a-placement-restart.md), [W48-drain-with-a-resumable-source](W48-drain-with-a-resumable-source.md),
  [W49-return-migration-detach](W49-return-migration-detach.md), [W50-restored-paused-domain](W50-restored-paused-domain.md),
  [W51-readmitted-member](W51-readmitted-member.md), [W52-fence-after-a-partial-recovery](W52-fence-after-a-partial-recovery.md),
  [W53-pause-during-a-takeover](W53-pause-during-a-takeover.md), [W54-unplugged-disk](W54-unplugged-disk.md),
  [W55-abort-after-migration](W55-abort-after-migration.md), [W56-failed-start-cancels-release](W56-failed-start-cancels-release.md),
  [W57-refused-migration-detaches](W57-refused-migration-detaches.md), [W58-storage-migration](W58-storage-migration.md),
  [W59-keeper-causes-a-refusal](W59-keeper-causes-a-refusal.md), [W60-paused-domain-loses-source](W60-paused-domain-loses-source.md),
  [W61-grant-with-a-full-spare](W61-grant-with-a-full-spare.md), [W62-fstab-symbolic-link](W62-fstab-symbolic-link.md),
  [W63-mistyped-host-alias](W63-mistyped-host-alias.md), [W64-lost-block-called-catching-up](W64-lost-block-called-catching-up.md),
  [W65-only-device](W65-only-device.md), [W66-export-leaves-volume-attached](W66-export-leaves-volume-attached.md),
  [W67-read-fails-before-repair](W67-read-fails-before-repair.md), [W68-successive-migrations](W68-successive-migrations.md),
  [W69-delayed-hook-request](W69-delayed-hook-request.md), [W70-enospc-after-disc](W70-enospc-after-disc.md),
  [W71-repeated-recovery-fails-a-guest](W71-repeated-recovery-fails-a-guest.md), [W72-grant-before-failure-detection](W72-grant-before-failure-detection.md),
  [W73-source-of-the-previous-release](W73-source-of-the-previous-release.md), [W74-release-after-a-short-partition](W74-release-after-a-short-partition.md),
  [W75-hook-under-a-previous-leader](W75-hook-under-a-previous-leader.md), [W76-compound-hook](W76-compound-hook.md),
  [W77-revoked-key-installed](W77-revoked-key-installed.md), [W78-empty-path](W78-empty-path.md),
  [W79-repeated-recovery-restores-a-deleted-volume](W79-repeated-recovery-restores-a-deleted-volume.md),
  [W80-undone-resize-confirmed](W80-undone-resize-confirmed.md), [W81-resized-new-volume-counts-as-attached](W81-resized-new-volume-counts-as-attached.md),
  [W82-W83-confirmed-deletion-undone](W82-W83-confirmed-deletion-undone.md), [W84-resize-beside-a-deletion](W84-resize-beside-a-deletion.md),
  [W85-false-lost-writes-after-an-upgrade](W85-false-lost-writes-after-an-upgrade.md), [W86-deleted-volume-returns-unproven](W86-deleted-volume-returns-unproven.md),
  [W87-outdated-list-after-a-recovery](W87-outdated-list-after-a-recovery.md), [W90-G77-G78-simulator-finds](W90-G77-G78-simulator-finds.md),
  [W91-fence-of-a-source-ends-its-destination](W91-fence-of-a-source-ends-its-destination.md),
  [W92-unfinished-recovery-counted-as-a-deletion](W92-unfinished-recovery-counted-as-a-deletion.md),
  [W93-fence-counts-the-sources-writes](W93-fence-counts-the-sources-writes.md), [W94-G80-restarted-destination](W94-G80-restarted-destination.md),
  [W95-failed-second-migration](W95-failed-second-migration.md), [W96-delayed-claim](W96-delayed-claim.md),
  [W97-salvage-of-an-unfinished-restore](W97-salvage-of-an-unfinished-restore.md), [W98-start-during-a-takeover](W98-start-during-a-takeover.md),
  [W99-another-domain-splits-a-release](W99-another-domain-splits-a-release.md), [W100-request-accepted-after-a-pause](W100-request-accepted-after-a-pause.md),
  [W101-W102-owner-misses-a-late-swap](W101-W102-owner-misses-a-late-swap.md),
  [W103-W106-grants-approximate-the-protocol](W103-W106-grants-approximate-the-protocol.md),
  [W107-W108-G111-attached-snapshots](W107-W108-G111-attached-snapshots.md), [W109-deletion-passes-without-answer](W109-deletion-passes-without-answer.md),
  [W111-W112-W119-W122-wrong-figures](W111-W112-W119-W122-wrong-figures.md),
  [W114-G115-P29-snapshot-changes-without-an-owner](W114-G115-P29-snapshot-changes-without-an-owner.md),
  [W115-flatten-invalidates-a-saved-domain](W115-flatten-invalidates-a-saved-domain.md), [W116-renamed-parent](W116-renamed-parent.md),
  [W117-W140-W184-missed-resize](W117-W140-W184-missed-resize.md), [W118-resize-raced-snapshot](W118-resize-raced-snapshot.md),
  [W120-events-of-refused-steps](W120-events-of-refused-steps.md), [W121-K12-events-of-clones-and-streams](W121-K12-events-of-clones-and-streams.md),
  [W123-status-page](W123-status-page.md), [W124-release-overtook-domain-start](W124-release-overtook-domain-start.md),
  [W130-reload-exempts-writes-from-the-limit](W130-reload-exempts-writes-from-the-limit.md), [W138-slow-member-waives-a-quorum](W138-slow-member-waives-a-quorum.md),
  [W139-removed-volume-stays-attached](W139-removed-volume-stays-attached.md), [W141-salvage-misses-a-receive](W141-salvage-misses-a-receive.md),
  [W143-scrub-omits-the-map](W143-scrub-omits-the-map.md), [W144-former-parent-returns](W144-former-parent-returns.md),
  [W145-earlier-release-counted-as-standby](W145-earlier-release-counted-as-standby.md), [W146-nearly-full-without-a-cause](W146-nearly-full-without-a-cause.md),
  [W180-repeated-address-in-a-read](W180-repeated-address-in-a-read.md), [W195-salvage-beside-a-repair](W195-salvage-beside-a-repair.md),
  [W203-status-probes-in-series](W203-status-probes-in-series.md), [W204-short-max-downtime](W204-short-max-downtime.md),
  [W205-host-events-after-a-leader-change](W205-host-events-after-a-leader-change.md), [W206-duplicate-series](W206-duplicate-series.md),
  [W207-search-of-the-status-page](W207-search-of-the-status-page.md), [W208-reboot-label-without-a-reason](W208-reboot-label-without-a-reason.md),
  [W210-restore-detection-ends-silently](W210-restore-detection-ends-silently.md), [W212-late-detection-of-a-rollback](W212-late-detection-of-a-rollback.md),
  [W213-failed-transfer-label](W213-failed-transfer-label.md), [W214-revoked-keys-comments](W214-revoked-keys-comments.md),
  [W215-salvage-omits-a-moving-ancestor](W215-salvage-omits-a-moving-ancestor.md), [W216-salvage-after-a-recorded-end](W216-salvage-after-a-recorded-end.md).
- **Access control:** [A1-domain-uuid-over-http](A1-domain-uuid-over-http.md), [A2-hung-etcd-member](A2-hung-etcd-member.md),
  [A3-former-owner-takes-a-volume-back](A3-former-owner-takes-a-volume-back.md), [A3-late-abort-by-former-owner](A3-late-abort-by-former-owner.md),
  [A4-group-member-keeps-socket](A4-group-member-keeps-socket.md), [A5-handover-erases-the-domain](A5-handover-erases-the-domain.md),
  [A6-http-connections](A6-http-connections.md), [A7-revoked-host-in-etcd](A7-revoked-host-in-etcd.md), [A8-administrator-commands](A8-administrator-commands.md),
  [A9-hook-stays-root](A9-hook-stays-root.md), [A10-early-preparation](A10-early-preparation.md),
  [A11-install-restores-retired-authority](A11-install-restores-retired-authority.md), [A12-plan-reveals-domain-uuids](A12-plan-reveals-domain-uuids.md),
  [A13-image-cache-by-id](A13-image-cache-by-id.md), [A14-ring-stops-lift-the-limit](A14-ring-stops-lift-the-limit.md),
  [A15-blocking-eventfd](A15-blocking-eventfd.md), [A16-lingering-socket](A16-lingering-socket.md),
  [A17-memory-tables-exhaust-address-space](A17-memory-tables-exhaust-address-space.md),
  [A18-block-status-delays-other-volumes](A18-block-status-delays-other-volumes.md), [A24-edited-list-of-revoked-keys](A24-edited-list-of-revoked-keys.md).
- **Stalls and outages:** [G1-refused-record](G1-refused-record.md), [G2-overfull-deadlock](G2-overfull-deadlock.md),
  [G3-saturated-network](G3-saturated-network.md), [G4-spares-in-unreachable-domain](G4-spares-in-unreachable-domain.md),
  [G5-deputy-fences-a-live-owner](G5-deputy-fences-a-live-owner.md), [G6-no-room-for-a-large-copy](G6-no-room-for-a-large-copy.md),
  [G7-takeover-beside-a-slow-disk](G7-takeover-beside-a-slow-disk.md), [G8-map-competes-for-free-segments](G8-map-competes-for-free-segments.md),
  [G8-map-outgrows-its-share](G8-map-outgrows-its-share.md), [G9-cleaning-on-a-full-file-system](G9-cleaning-on-a-full-file-system.md),
  [G10-stop-with-pending-etcd-request](G10-stop-with-pending-etcd-request.md), [G11-large-restart-state](G11-large-restart-state.md),
  [G12-stop-beside-hung-device](G12-stop-beside-hung-device.md), [G13-reply-lost-in-move](G13-reply-lost-in-move.md),
  [G14-takeover-waits-for-maintenance](G14-takeover-waits-for-maintenance.md), [G15-power-loss-with-a-dead-spare](G15-power-loss-with-a-dead-spare.md),
  [G16-crash-under-a-running-guest](G16-crash-under-a-running-guest.md), [G17-rotation-with-existing-etcd](G17-rotation-with-existing-etcd.md),
  [G18-unreachable-daemon-in-probe](G18-unreachable-daemon-in-probe.md), [G19-duplicate-host](G19-duplicate-host.md),
  [G20-survey-passes-hung-device](G20-survey-passes-hung-device.md), [G21-first-watermark](G21-first-watermark.md),
  [G22-reconnection-in-a-full-cluster](G22-reconnection-in-a-full-cluster.md), [G23-unaligned-discard](G23-unaligned-discard.md),
  [G24-another-writer-takes-the-reserve](G24-another-writer-takes-the-reserve.md), [G25-no-free-inode](G25-no-free-inode.md),
  [G26-read-of-a-lost-block](G26-read-of-a-lost-block.md), [G27-read-after-an-etcd-outage](G27-read-after-an-etcd-outage.md),
  [G28-reload-while-stores-open](G28-reload-while-stores-open.md), [G29-thread-limit](G29-thread-limit.md),
  [G30-reload-closes-unrecorded-successor](G30-reload-closes-unrecorded-successor.md), [G31-restart-during-reload](G31-restart-during-reload.md),
  [G32-restart-inside-a-message](G32-restart-inside-a-message.md), [G33-socket-creation](G33-socket-creation.md),
  [G34-closed-connections-exhaust-limit](G34-closed-connections-exhaust-limit.md), [G35-resume-waits-for-own-grant](G35-resume-waits-for-own-grant.md),
  [G36-journaled-timestamps](G36-journaled-timestamps.md), [G37-patch-misses-new-vm](G37-patch-misses-new-vm.md),
  [G38-reload-closes-predecessor](G38-reload-closes-predecessor.md), [G39-partitioned-internal-owner](G39-partitioned-internal-owner.md),
  [G40-export-timeout-without-placement](G40-export-timeout-without-placement.md), [G41-restore-check-latency](G41-restore-check-latency.md),
  [G42-second-cluster-id](G42-second-cluster-id.md), [G43-recovery-with-an-intact-etcd](G43-recovery-with-an-intact-etcd.md),
  [G44-patch-migrates-a-restore](G44-patch-migrates-a-restore.md), [G45-guest-of-a-deleted-volume](G45-guest-of-a-deleted-volume.md),
  [G46-salvage-during-a-migration](G46-salvage-during-a-migration.md), [G47-http-port-in-use](G47-http-port-in-use.md),
  [G48-stale-socket-files](G48-stale-socket-files.md), [G49-keeper-after-package-removal](G49-keeper-after-package-removal.md),
  [G50-salvage-beside-the-owner](G50-salvage-beside-the-owner.md), [G51-patch-cycle-upgrades-leader](G51-patch-cycle-upgrades-leader.md),
  [G52-removed-hosts-in-a-backup](G52-removed-hosts-in-a-backup.md), [G53-drain-of-whole-domain](G53-drain-of-whole-domain.md),
  [G54-vm-exceeds-default-limit](G54-vm-exceeds-default-limit.md), [G55-late-release](G55-late-release.md),
  [G56-damaged-partial-last-block](G56-damaged-partial-last-block.md), [G57-host-count-outlasts-removal](G57-host-count-outlasts-removal.md),
  [G58-size-before-the-members](G58-size-before-the-members.md), [G59-paused-guest-of-a-former-owner](G59-paused-guest-of-a-former-owner.md),
  [G60-fill-restarts-its-chunk](G60-fill-restarts-its-chunk.md), [G61-isolated-leader-keeps-leading](G61-isolated-leader-keeps-leading.md),
  [G62-retained-replica-blocks-repair](G62-retained-replica-blocks-repair.md), [G63-address-key-outlasts-a-removal](G63-address-key-outlasts-a-removal.md),
  [G64-delayed-address-blocks-a-recovery](G64-delayed-address-blocks-a-recovery.md), [G65-state-file-without-a-directory](G65-state-file-without-a-directory.md),
  [G67-stop-with-a-resumed-source](G67-stop-with-a-resumed-source.md), [G68-interrupted-write-out](G68-interrupted-write-out.md),
  [G69-swap-while-etcd-refuses-writes](G69-swap-while-etcd-refuses-writes.md), [G71-join-with-earlier-credentials](G71-join-with-earlier-credentials.md),
  [G74-inherited-signal-state](G74-inherited-signal-state.md), [G75-copy-rate-without-unit](G75-copy-rate-without-unit.md),
  [G76-started-hook-without-a-socket](G76-started-hook-without-a-socket.md), [G79-reload-with-an-omitted-volume](G79-reload-with-an-omitted-volume.md),
  [G81-hole-punch-without-space](G81-hole-punch-without-space.md), [G82-domain-name-with-xml-character](G82-domain-name-with-xml-character.md),
  [G83-refused-start-cancels-a-release](G83-refused-start-cancels-a-release.md), [G84-rolled-back-store-is-kept](G84-rolled-back-store-is-kept.md),
  [G85-full-thin-store-stops-cleaning](G85-full-thin-store-stops-cleaning.md),
  [G86-repeated-migration-reuses-an-attachment](G86-repeated-migration-reuses-an-attachment.md), [G87-expired-swap-applies-late](G87-expired-swap-applies-late.md),
  [G88-blocked-reads-deadlock](G88-blocked-reads-deadlock.md), [G89-loss-while-witnesses-shrink](G89-loss-while-witnesses-shrink.md),
  [G90-recovery-exceeds-request-size](G90-recovery-exceeds-request-size.md), [G91-batch-exceeds-request-size](G91-batch-exceeds-request-size.md),
  [G92-inventory-exceeds-frame-size](G92-inventory-exceeds-frame-size.md), [G93-deletion-reads-each-snapshot](G93-deletion-reads-each-snapshot.md),
  [G94-quadratic-start](G94-quadratic-start.md), [G95-planner-does-not-finish](G95-planner-does-not-finish.md),
  [G98-shedding-leaves-two-copies](G98-shedding-leaves-two-copies.md), [G99-probe-counts-a-hung-device](G99-probe-counts-a-hung-device.md),
  [G100-owner-without-links-to-its-witnesses](G100-owner-without-links-to-its-witnesses.md),
  [G101-partial-discards-use-the-margin](G101-partial-discards-use-the-margin.md),
  [G102-G103-rollback-or-flatten-without-space](G102-G103-rollback-or-flatten-without-space.md),
  [G104-K19-G149-K20-late-refusals](G104-K19-G149-K20-late-refusals.md), [G105-restart-renews-allowance](G105-restart-renews-allowance.md),
  [G106-G108-P26-second-read-path](G106-G108-P26-second-read-path.md), [G107-G151-G152-ancestors-need-etcd](G107-G151-G152-ancestors-need-etcd.md),
  [G109-unreadable-sector](G109-unreadable-sector.md), [G110-raw-store-changes-its-size](G110-raw-store-changes-its-size.md),
  [G112-write-to-the-configuration](G112-write-to-the-configuration.md), [G113-volume-named-twice](G113-volume-named-twice.md),
  [G114-K10-upgrade-from-0.4.1](G114-K10-upgrade-from-0.4.1.md), [G116-G146-W142-documented-jobs](G116-G146-W142-documented-jobs.md),
  [G117-snapshot-salvage-after-a-resize](G117-snapshot-salvage-after-a-resize.md), [G118-send-without-a-timeout](G118-send-without-a-timeout.md),
  [G119-killed-receive](G119-killed-receive.md), [G120-interrupted-revert-or-reimage](G120-interrupted-revert-or-reimage.md),
  [G121-G148-snapshot-commands](G121-G148-snapshot-commands.md), [G131-refusal-ends-the-collection](G131-refusal-ends-the-collection.md),
  [G132-killed-connection](G132-killed-connection.md), [G144-salvage-of-an-unproven-snapshot](G144-salvage-of-an-unproven-snapshot.md),
  [G145-started-chunks-starve-slices](G145-started-chunks-starve-slices.md), [G147-overwritten-damage-of-a-parent](G147-overwritten-damage-of-a-parent.md),
  [G150-writes-on-spares-were-unreadable](G150-writes-on-spares-were-unreadable.md), [G153-endless-repair-blocks-its-host](G153-endless-repair-blocks-its-host.md),
  [G154-G155-loss-of-one-of-two-zones](G154-G155-loss-of-one-of-two-zones.md), [G156-repair-beside-a-full-store](G156-repair-beside-a-full-store.md),
  [G157-snapshot-waits-for-the-limit](G157-snapshot-waits-for-the-limit.md),
  [G158-G159-rollback-refused-although-it-fits](G158-G159-rollback-refused-although-it-fits.md),
  [G160-G161-remaining-refusals-of-a-rollback](G160-G161-remaining-refusals-of-a-rollback.md), [G163-cancelled-slices](G163-cancelled-slices.md),
  [G164-unreadable-blocks-of-the-last-copy](G164-unreadable-blocks-of-the-last-copy.md),
  [G165-expired-slices-starve-catch-ups](G165-expired-slices-starve-catch-ups.md), [G175-flatten-stalls-after-a-migration](G175-flatten-stalls-after-a-migration.md),
  [G181-hot-plug-after-a-paused-restore](G181-hot-plug-after-a-paused-restore.md),
  [G186-removal-and-deletion-wait-for-each-other](G186-removal-and-deletion-wait-for-each-other.md), [G187-G188-salvage-of-a-clone](G187-G188-salvage-of-a-clone.md),
  [G189-rollback-to-a-damaged-snapshot](G189-rollback-to-a-damaged-snapshot.md), [G198-grpc-loses-its-certificates](G198-grpc-loses-its-certificates.md),
  [G199-two-lost-stores-block-a-fence](G199-two-lost-stores-block-a-fence.md),
  [G201-delayed-release-closes-a-connection](G201-delayed-release-closes-a-connection.md), [G204-receive-of-another-size](G204-receive-of-another-size.md),
  [G219-crash-before-a-recorded-boot](G219-crash-before-a-recorded-boot.md),
  [G224-W198-hung-verification-and-failed-standby](G224-W198-hung-verification-and-failed-standby.md), [G225-spelling-of-an-address](G225-spelling-of-an-address.md),
  [G228-probe-of-a-small-record](G228-probe-of-a-small-record.md), [G229-resume-before-the-reconnection](G229-resume-before-the-reconnection.md),
  [G230-twin-beside-an-expired-certificate](G230-twin-beside-an-expired-certificate.md), [G232-host-failure-in-a-driver-call](G232-host-failure-in-a-driver-call.md),
  [G233-machine-replacement-steps](G233-machine-replacement-steps.md), [G234-hot-plugged-disk-never-reconnects](G234-hot-plugged-disk-never-reconnects.md),
  [G235-hot-plug-after-libvirtd-restart](G235-hot-plug-after-libvirtd-restart.md), [G237-merged-read-of-damaged-copies](G237-merged-read-of-damaged-copies.md),
  [G238-restart-renews-allowance-beside-a-large-map](G238-restart-renews-allowance-beside-a-large-map.md),
  [G239-writes-starve-on-a-slow-etcd](G239-writes-starve-on-a-slow-etcd.md), [G241-killed-upload-leaks-files](G241-killed-upload-leaks-files.md),
  [G242-unrecorded-extend](G242-unrecorded-extend.md), [G246-duplicate-host-with-the-same-address](G246-duplicate-host-with-the-same-address.md),
  [G247-owner-of-an-omitted-volume](G247-owner-of-an-omitted-volume.md), [G248-late-http-request](G248-late-http-request.md),
  [G249-claim-without-release](G249-claim-without-release.md), [G250-trim-cancels-a-salvage](G250-trim-cancels-a-salvage.md),
  [G251-export-never-splits-a-merged-slice](G251-export-never-splits-a-merged-slice.md),
  [G252-export-beside-two-hung-devices](G252-export-beside-two-hung-devices.md), [G253-export-during-a-stalled-repair](G253-export-during-a-stalled-repair.md),
  [G254-salvage-waits-for-a-silent-member](G254-salvage-waits-for-a-silent-member.md),
  [G255-repeated-recovery-waits-for-a-lost-host](G255-repeated-recovery-waits-for-a-lost-host.md),
  [G256-format-after-the-files-return](G256-format-after-the-files-return.md).
- **Performance and robustness:** [P1-limit-lengthens-pause](P1-limit-lengthens-pause.md),
  [P2-source-fences-a-direct-successor](P2-source-fences-a-direct-successor.md), [P3-switchover-during-a-reload](P3-switchover-during-a-reload.md),
  [P4-abandoned-preparation](P4-abandoned-preparation.md), [P5-second-unprepared-migration](P5-second-unprepared-migration.md),
  [P6-concurrent-verifications](P6-concurrent-verifications.md), [P7-no-spare-in-three-domains](P7-no-spare-in-three-domains.md),
  [P8-removal-without-a-spare](P8-removal-without-a-spare.md), [P9-offline-spare](P9-offline-spare.md), [P10-copies-delay-guests](P10-copies-delay-guests.md),
  [P11-takeover-awaits-an-excluded-member](P11-takeover-awaits-an-excluded-member.md), [P12-damage-on-a-spare](P12-damage-on-a-spare.md),
  [P13-scrub-in-a-crash-loop](P13-scrub-in-a-crash-loop.md), [P14-repeated-signals](P14-repeated-signals.md), [P15-partly-stored-write](P15-partly-stored-write.md),
  [P17-no-spare-after-link-faults](P17-no-spare-after-link-faults.md), [P19-real-time-priority](P19-real-time-priority.md),
  [P20-jitter-collapses-the-copy-rate](P20-jitter-collapses-the-copy-rate.md), [P22-stall-removes-local-copy](P22-stall-removes-local-copy.md),
  [P24-hung-source](P24-hung-source.md), [P25-flattens-ignore-the-copy-rate](P25-flattens-ignore-the-copy-rate.md),
  [P30-open-segment-for-each-replica](P30-open-segment-for-each-replica.md), [P31-uncollected-snapshots-and-imports](P31-uncollected-snapshots-and-imports.md),
  [P32-copies-of-discarded-ranges](P32-copies-of-discarded-ranges.md), [P34-snapshot-exports-ignore-copy-rate](P34-snapshot-exports-ignore-copy-rate.md),
  [P35-repeated-rollback](P35-repeated-rollback.md), [P36-window-closed-by-external-delay](P36-window-closed-by-external-delay.md),
  [P38-needless-real-time-priority](P38-needless-real-time-priority.md), [P47-repairs-starve-merged-reads](P47-repairs-starve-merged-reads.md),
  [P48-budget-of-former-cores](P48-budget-of-former-cores.md), [P62-blocking-lookup-in-a-send](P62-blocking-lookup-in-a-send.md),
  [P65-idle-cores-of-the-start](P65-idle-cores-of-the-start.md).
- **Other:** [E1-thread-sanitizer-suppressions](E1-thread-sanitizer-suppressions.md), [K6-removed-host-returns](K6-removed-host-returns.md),
  [K8-commands-on-a-rolled-back-etcd](K8-commands-on-a-rolled-back-etcd.md), [K11-second-hung-etcd-member](K11-second-hung-etcd-member.md),
  [K13-commands-that-race-an-owner-change](K13-commands-that-race-an-owner-change.md), [K14-silent-core-wait](K14-silent-core-wait.md),
  [K18-nested-transactions](K18-nested-transactions.md), [K24-hosts-that-start-together](K24-hosts-that-start-together.md),
  [K25-concurrent-drains](K25-concurrent-drains.md), [K29-verifications-saturate-the-leader](K29-verifications-saturate-the-leader.md),
  [N2-abandoned-member](N2-abandoned-member.md), [N7-failure-after-the-seal](N7-failure-after-the-seal.md), [N15-lagging-copy](N15-lagging-copy.md),
  [N24-opening-without-a-reserve](N24-opening-without-a-reserve.md), [N33-late-start-failure](N33-late-start-failure.md),
  [N45-conditions-while-planning-pauses](N45-conditions-while-planning-pauses.md), [N47-revoked-server-certificate](N47-revoked-server-certificate.md),
  [R30-small-store-refuses-writes](R30-small-store-refuses-writes.md), [flaky-tests-after-the-speed-work](flaky-tests-after-the-speed-work.md),
  [guest-memory-file-refused](guest-memory-file-refused.md), [recovery-aborts-at-a-claim-during-an-import](recovery-aborts-at-a-claim-during-an-import.md),
  [replies-on-a-hung-device](replies-on-a-hung-device.md), [simulator-lost-hosts-beside-a-rollback](simulator-lost-hosts-beside-a-rollback.md).

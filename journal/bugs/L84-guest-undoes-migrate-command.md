# L84: a guest undid `volume migrate`

**Found by** an independent model tester of guests. A domain whose rings were stopped during `volume migrate --force`, by a suspend or
by unloading its driver, took the volume back when they started, and wrote. The new owner's client got `EPERM`.

**Cause.** A guest that resumes on a former owner aborts the migration, which is meant for a live migration that has failed. Nothing
told that migration from a command.

**Fix.** The record's predecessor has the cause of the switchover: the destination's guest, or a command. The source names it in its
release, and a destination that takes over names it in its claim. The new owner refuses an abort without a command unless a guest
was the cause. If the cause is unknown, the source's requests wait for `volume abort-migration`. A migration that libvirt's hook has prepared
still waits for that hook.

**Options.**

| Option | Result |
|---|---|
| Mark only forced migrations | A guest would still undo a plain `volume migrate`. |
| Mark commands, and allow the abort without a mark | A switchover is recorded after its reply, so a crash of the destination would lose the fence. |
| Let the source remember the cause | A source that was down during a takeover knows none. |

**Cost.** Three protobuf fields, and no further swap. After `volume migrate`, a source needs `volume abort-migration` before it resumes,
as the manual always said. It also needs it if a takeover recorded the switchover before the destination's swap, which follows the release
by 50 ms, or if 0.5.0 recorded it. A destination that still runs 0.5.0 has the bug.

**Tests.** The three `GuestDoesNotUndo` scenarios, `GuestWaitsForTheAbortCommandAfterASwitchoverOfUnknownCause`, and
`test_paused_domain_does_not_undo_a_forced_migration`. Mutations: `only_command_undoes_command`, `return_needs_known_cause`.
Earlier tests of the automatic abort had used `volume migrate` for the switchover. They now start a guest on the destination.

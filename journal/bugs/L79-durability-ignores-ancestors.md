# L79 and W110: a clone's durability ignored its ancestors

**Found by** independent model testers: two for L79, and one for W110.

**Symptom.** A `spread` clone lost its inherited blocks with the zone of its image, and health had been ok (L79). A clone showed three durable copies
and no risk while its parent had one copy (W110).

**Cause.** The zone goal, the conditions and `volume show` each looked at one record.

**Fix.** The leader indexes each volume's clones at any depth. A volume spreads while one of them is `spread`, or is in another zone, since a `follow` clone
must be lost only with its own zone. A clone's condition, `online_copies` and `min_durable_copies` are those of its weakest layer. Copies that must
spread but are in one zone are a warning, so health is ok only once the clone is safe.

**Rejected.** Flattening such clones: each needs the image's space three times, and its earlier snapshots still need the parent. Refusing them: a guest can
move to another zone at any time. Setting the ancestor's flag: it would outlast the clone, and the clones that 0.5.0 stored would not have it.

**Cost.** Up to two copies of the ancestor move, once. If it is in use, its writes wait for another zone. An ancestor's outage now lists all its clones as at risk.
`volume show` of a clone also asks its ancestors' members. No format changes.

**Tests.** `test_clone_survives_the_loss_of_the_zone_of_its_image`, `test_clone_shows_the_copies_of_its_weakest_layer`, `AncestorSpreadsForASpreadCloneOrOneInAnotherZone`.

**Remains.** `locality` and `volume verify` describe a clone's own blocks. A verification cancels the running one of the same volume, so those of two clones would cancel each other on their image.

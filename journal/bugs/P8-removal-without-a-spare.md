# P8: with four domains, a removal left no spare

**Found by** an independent model tester of the migration pause.

**Symptom.** A member became unreachable just after a migration, and writes waited 2 s although three healthy copies remained.

**Cause.** Four copies occupied all domains, so there was no spare when the owner stopped counting the surplus one.

**Fix.** The spare may share the domain of a surplus copy, and so is added before the removal.

**Cost.** With four domains, a prepared migration can add and remove one more spare.

**Test.** The planner's scenario `AddsSpareInTheDomainOfASurplusCopyBeforeItsRemoval`.

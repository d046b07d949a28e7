# L31: a repeated generation let last copies be formatted

Found by an independent model tester who followed earlier leads.

**Symptom.** A second recovery that saw no store opened generation 1 again. When the stores returned, all were formatted.

**Cause.** An equal generation number was taken to show that the recovery had seen the store.

**Fix.** Each generation has a random id, which the labels record. A label with the same number and another id freezes
the metadata, like any other proof that etcd has lost data. Corrupt, failed and rolled-back stores were exempt from the check
that etcd lists their volumes; they now need it too, from their replicas or from the watermark's `listed_generation`.

A second form needed no recovery: the label followed a new volume by up to 10 s, so damaged stores did not notice an etcd
from before it. A store now renews its label before it creates the first replica of a volume.

**Cost.** A volume's first attach waits for one more etcd write and one file sync on its members.

**Tests.** `StoreIdentityTest.StoreFromAnotherGenerationWithTheSameNumberFreezesTheMetadata`,
`test_damaged_stores_notice_that_etcd_lacks_their_newest_volume`.

/* One volume's list of snapshots in etcd, and in the labels of three witnesses with a quorum of two.
 * etcd may return to an earlier record once, unnoticed, while no command runs.
 *
 * An acknowledged snapshot stays until its deletion begins: no member drops its versions, each
 * later epoch stamps it, and a recovery from any quorum finds it. A recovery never restores as
 * usable a snapshot that a member has dropped.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define CHANGE_PROVES_BASE 1
#define ACKNOWLEDGEMENT_AWAITS_QUORUM 2
#define REMOVAL_AWAITS_STORED_MARK 3
#define LABEL_KEEPS_NEWER_SNAPSHOTS 4
#define CLAIM_NEEDS_SNAPSHOTS 5
#define DECISION_NEEDS_PROOF 6

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

/* Masks have one bit for each cut. */
typedef Record {
  byte revision;
  byte claim;
  byte version;
  byte listed;
  byte deletion_id; /* Of the first snapshot. Zero until its deletion begins. */
  byte decided
};

Record etcd;
Record backup;
Record labels[3];
Record merged;
Record empty_record;
byte dropped;      /* By any member. */
byte acknowledged; /* And no deletion has begun. */
byte was_acknowledged;
byte pending;      /* The cut of a creation that awaits its quorum. */
byte cuts;
byte revision;
byte claim_count;
bit has_rolled_back;

#define COPY(to, from) \
  to.revision = from.revision; to.claim = from.claim; to.version = from.version; \
  to.listed = from.listed; to.deletion_id = from.deletion_id; to.decided = from.decided
#define COPY_SNAPSHOTS(to, from) \
  to.version = from.version; to.listed = from.listed; to.deletion_id = from.deletion_id; \
  to.decided = from.decided
#define USABLE(record) (record.listed & ~(record.deletion_id != 0))
#define HAS_QUORUM(test) (test(0) + test(1) + test(2) >= 2)
#define IS_EQUAL(i) \
  (labels[i].version == etcd.version && labels[i].listed == etcd.listed && \
   labels[i].deletion_id == etcd.deletion_id)
#define ACCEPTS_CLAIM(i) \
  (labels[i].claim <= etcd.claim && \
   (labels[i].version <= etcd.version || !RULE(CLAIM_NEEDS_SNAPSHOTS)))
#define IS_BASE_PROVEN (HAS_QUORUM(IS_EQUAL) || !RULE(CHANGE_PROVES_BASE))
#define CAN_SWAP (revision < 6)
#define SWAP revision++; etcd.revision = revision

inline merge(to, from) {
  if
  :: from.claim > to.claim || (from.claim == to.claim && from.revision > to.revision) ->
     if
     :: RULE(LABEL_KEEPS_NEWER_SNAPSHOTS) && from.claim == to.claim && to.version > from.version ->
        to.revision = from.revision
     :: else -> COPY(to, from)
     fi
  :: else ->
     if
     :: from.claim == to.claim && from.version > to.version -> COPY_SNAPSHOTS(to, from)
     :: else
     fi
  fi
}

inline store(i) {
  merge(labels[i], etcd);
  dropped = dropped | (labels[i].decided & ~labels[i].listed);
  assert(!(dropped & acknowledged))
}

inline take_over(i, j) {
  assert(!(acknowledged & ~etcd.listed));
  claim_count++; etcd.claim = claim_count; SWAP;
  store(i); store(j)
}

inline check_recovery(i, j) {
  COPY(merged, labels[i]);
  merge(merged, labels[j]);
  assert(!(acknowledged & ~USABLE(merged)));
  assert(!(dropped & USABLE(merged) & was_acknowledged));
  COPY(merged, empty_record)
}

init {
end:
  do
  :: d_step { store(0) }
  :: d_step { store(1) }
  :: d_step { store(2) }

  /* A creation decides the earlier cuts. */
  :: d_step { CAN_SWAP && cuts < 3 && !pending && IS_BASE_PROVEN ->
       pending = cuts + 1; etcd.decided = cuts; cuts = cuts | pending;
       etcd.listed = etcd.listed | pending; etcd.version++; SWAP }
  :: d_step { pending && (HAS_QUORUM(IS_EQUAL) || !RULE(ACKNOWLEDGEMENT_AWAITS_QUORUM)) ->
       acknowledged = acknowledged | (pending & USABLE(etcd));
       was_acknowledged = was_acknowledged | acknowledged; pending = 0 }
  :: pending = 0

  /* The deletion of the first snapshot. */
  :: d_step { CAN_SWAP && (USABLE(etcd) & 1) && IS_BASE_PROVEN ->
       acknowledged = acknowledged & ~1; etcd.version++; SWAP;
       etcd.deletion_id = revision }
  :: d_step { CAN_SWAP && etcd.deletion_id && (HAS_QUORUM(IS_EQUAL) || !RULE(REMOVAL_AWAITS_STORED_MARK)) ->
       etcd.listed = etcd.listed & ~1; etcd.deletion_id = 0; etcd.decided = etcd.decided | 1;
       etcd.version++; SWAP }

  /* The owner deletes unlisted cuts, or makes any other swap. */
  :: d_step { CAN_SWAP && (HAS_QUORUM(IS_EQUAL) || !RULE(DECISION_NEEDS_PROOF)) ->
       etcd.decided = cuts; SWAP; store(0) }
  :: d_step { CAN_SWAP -> SWAP }
  :: d_step { CAN_SWAP && claim_count < 1 && ACCEPTS_CLAIM(0) && ACCEPTS_CLAIM(1) -> take_over(0, 1) }
  :: d_step { CAN_SWAP && claim_count < 1 && ACCEPTS_CLAIM(1) && ACCEPTS_CLAIM(2) -> take_over(1, 2) }

  :: d_step { !has_rolled_back -> COPY(backup, etcd) }
  :: d_step { !has_rolled_back && !pending -> COPY(etcd, backup); has_rolled_back = true }

  :: d_step { check_recovery(0, 1) }
  :: d_step { check_recovery(0, 2) }
  :: d_step { check_recovery(1, 2) }
  od
}

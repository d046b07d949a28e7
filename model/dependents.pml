/* One snapshot and three clones. Its members are one abstract quorum; snapshots.pml has the details.
 * etcd may return to an earlier state, unnoticed, and a recovery may find any subset of the clones.
 *
 * The members never drop the snapshot while an acknowledged clone exists.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define CLONE_AWAITS_DIGEST 1
#define CHANGE_PROVES_BASE 2
#define RECOVERY_MARKS_MISSING 3
#define UPDATE_KEEPS_MISSING 4
#define MEMBER_CHECKS_TOMBSTONE 5

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

/* A clone's id is one bit, so a digest is a mask. */
typedef Metadata {
  byte clones;
  byte version;
  byte digest;
  byte missing
};

Metadata etcd;
Metadata backup;
byte stored_version;
byte stored_digest;
byte next_id = 1;
byte existing;     /* On their hosts. */
byte acknowledged; /* And not deleted. */
byte pending;      /* The clone whose command runs. */

#define COPY(to, from) \
  to.clones = from.clones; to.version = from.version; to.digest = from.digest; \
  to.missing = from.missing
#define IS_STORED (stored_version == etcd.version && stored_digest == etcd.digest)
#define IS_BASE_PROVEN (IS_STORED || !RULE(CHANGE_PROVES_BASE))
#define TOTAL (etcd.clones ^ (RULE(UPDATE_KEEPS_MISSING) -> etcd.missing : 0))
#define SEEMS_UNUSED (!etcd.clones && !etcd.missing)

inline delete_clone(id) {
  etcd.clones = etcd.clones & ~id; existing = existing & ~id; acknowledged = acknowledged & ~id;
  pending = pending & ~id
}

/* No daemon accepts an earlier generation, so the backup advances too. */
inline recover(found) {
  etcd.clones = existing & found; etcd.version = stored_version; etcd.digest = stored_digest;
  etcd.missing = (RULE(RECOVERY_MARKS_MISSING) && stored_digest -> stored_digest ^ etcd.clones : 0);
  if
  :: (etcd.missing == 1 || etcd.missing == 2 || etcd.missing == 4) && (etcd.missing & etcd.clones) ->
     etcd.missing = 0
  :: else
  fi;
  pending = 0; COPY(backup, etcd)
}

init {
end:
  do
  :: d_step { next_id < 8 && !pending && IS_BASE_PROVEN ->
       pending = next_id; next_id = 2 * next_id;
       etcd.clones = etcd.clones | pending; existing = existing | pending }
  :: d_step { pending && ((IS_STORED && etcd.digest == TOTAL) || !RULE(CLONE_AWAITS_DIGEST)) ->
       acknowledged = acknowledged | pending; pending = 0 }
  :: pending = 0
  :: d_step { etcd.clones & 1 -> delete_clone(1) }
  :: d_step { etcd.clones & 2 -> delete_clone(2) }
  :: d_step { etcd.clones & 4 -> delete_clone(4) }

  :: d_step { etcd.version < 6 && etcd.digest != TOTAL && IS_BASE_PROVEN ->
       etcd.digest = TOTAL; etcd.version++ }
  :: d_step { stored_version < etcd.version ->
       stored_version = etcd.version; stored_digest = etcd.digest }

  /* The deletion of the snapshot, a forced one of its volume, and one by an outdated leader. */
  :: d_step { SEEMS_UNUSED && IS_BASE_PROVEN -> assert(!acknowledged) }
  :: d_step { SEEMS_UNUSED && stored_version <= etcd.version -> assert(!acknowledged) }
  :: d_step { !stored_digest || !RULE(MEMBER_CHECKS_TOMBSTONE) -> assert(!acknowledged) }

  :: d_step { COPY(backup, etcd) }
  :: d_step { !pending -> COPY(etcd, backup) }
  :: d_step { recover(7) }
  :: d_step { recover(6) }
  :: d_step { recover(5) }
  :: d_step { recover(3) }
  :: d_step { recover(1) }
  :: d_step { recover(0) }
  od
}

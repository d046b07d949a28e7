/* What a volume's witnesses prove after etcd has lost its data or returned to any earlier state.
 *
 * An owner adds, excludes, includes and removes members. Two kinds of run end with a check:
 *
 * 1. A record is saved, and later a member begins to count or an epoch serves. The hosts that have
 *    not stored that change must neither prove the saved record nor seal a takeover from it.
 * 2. A takeover serves, and etcd returns to the last record that the former owner knows, which may
 *    lack one of its own swaps. That owner continues with the unsealed hosts, and must get no lease.
 *
 * The cluster has seven hosts, with one replica each. Members are bit masks of hosts.
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define ANNOUNCEMENT_NEEDS_QUORUM 1
#define ONLY_WITNESSES_VOTE 2
#define LOST_WITNESS_IS_NO_VOTE 3        /* It is waived only if all others have voted. */
#define SEAL_REACHES_POSSIBLE_WITNESSES 4
#define SEAL_NEEDS_QUORUM 5
#define OLDER_MEMBERSHIP_IS_REFUSED 6
#define UNANNOUNCED_GIVES_NO_LEASE 7
#define ETCD_LEASE_NEEDS_QUORUM 8
#define SURPLUS_WITNESS_DOES_NOT_VOTE 9  /* Already before the swap that dismisses it. */
#define UNREMOVED_MEMBER_IS_ANNOUNCED 10 /* After a removal whose swap had no answer. */
#define QUORUM_FALLS_ONCE_STORED 11
#define THREE_WITNESSES_GAIN_ONE 12      /* In each swap. */
#define SHRINKING_RECORD_NEEDS_THREE 13  /* Seen hosts of four, for its proof. */

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

#define LAST_HOST 6
#define CHANGE_LIMIT 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) bit_counts[(set) & 127]
#define LOWEST(set) ((set) & ~((set) - 1))

typedef VolumeRecord {
  byte members;
  byte excluded;
  byte unannounced;
  byte witnesses;
  byte quorum;
  bool is_shrinking
}

hidden byte bit_counts[128];
VolumeRecord record, saved;
byte announced; /* Unannounced in the record, but counted by its owner. */
byte next_host; /* Hosts are symmetric, so they join in index order. */
byte lost;
byte sealed;
byte change_count;
mtype = { NORMAL, SAVED, SWAPPING, TAKING_OVER, FENCED };
mtype phase = NORMAL;

/* Zero between two steps. */
byte voters, chosen, host;

#define ACTIVE(r) (r.members & ~r.excluded)
#define POSSIBLE_WITNESSES(r) (r.witnesses | ACTIVE(r))
#define PENDING (ACTIVE(record) & record.unannounced & ~announced)
#define COUNTED (ACTIVE(record) & ~PENDING)
#define REACHABLE (record.members & ~lost & ~sealed)
#define IS_QUORUM(r, set) \
  (COUNT(((set) | (RULE(LOST_WITNESS_IS_NO_VOTE) -> 0 : lost)) & voters) >= r.quorum || \
   (voters & ~(set) & ~lost) == 0)
#define IS_SEAL(r, set) \
  (COUNT(ACTIVE(r) & ~(set)) < 3 && (ACTIVE(r) & (set)) != 0 && \
   (!RULE(SEAL_REACHES_POSSIBLE_WITNESSES) || COUNT(POSSIBLE_WITNESSES(r) & ~(set)) < 3) && \
   (!RULE(SEAL_NEEDS_QUORUM) || IS_QUORUM(r, set)))

inline copy_record(target, source) {
  target.members = source.members;
  target.excluded = source.excluded;
  target.unannounced = source.unannounced;
  target.witnesses = source.witnesses;
  target.quorum = source.quorum;
  target.is_shrinking = source.is_shrinking
}

/* An excluded witness is surplus while five others remain. */
inline remove_surplus(r, set) {
  do
  :: COUNT(set) > 5 && (set & r.excluded) != 0 ->
     set = set & ~LOWEST(set & r.excluded)
  :: else -> break
  od;
  skip
}

inline find_voters(r) {
  voters = r.witnesses;
  if
  :: !RULE(ONLY_WITNESSES_VOTE) -> voters = r.members
  :: !RULE(SURPLUS_WITNESS_DOES_NOT_VOTE)
  :: else -> remove_surplus(r, voters)
  fi
}

inline dismiss_surplus() { remove_surplus(record, record.witnesses) }

/* `chosen` has stored a change that `saved` lacks. */
inline check_saved_record(is_refused) {
  assert(COUNT(POSSIBLE_WITNESSES(saved) & (chosen | lost)) >=
         (COUNT(saved.witnesses) <= 3 ||
          (saved.is_shrinking && RULE(SHRINKING_RECORD_NEEDS_THREE)) -> 2 : 3));
  find_voters(saved);
  chosen = ~lost & ~(is_refused * chosen) & 127;
  assert(!IS_SEAL(saved, chosen))
}

inline choose_reachable_hosts() {
  chosen = REACHABLE;
  do
  :: chosen != 0 -> chosen = (chosen - 1) & REACHABLE
  :: break
  od
}

inline change_member() {
  dismiss_surplus();
  if
  :: host == next_host ->
     record.members = record.members | BIT(host);
     record.unannounced = record.unannounced | BIT(host);
     next_host++
  :: HAS(ACTIVE(record), host) &&
     (HAS(lost | PENDING, host) || COUNT(COUNTED & REACHABLE & ~BIT(host)) >= 3) ->
     record.excluded = record.excluded | BIT(host)
  :: HAS(record.excluded & REACHABLE, host) ->
     record.excluded = record.excluded & ~BIT(host);
     record.unannounced = record.unannounced | BIT(host)
  :: HAS(record.members, host) &&
     COUNT(COUNTED & REACHABLE & record.witnesses & ~BIT(host)) >= 3 ->
     record.members = record.members & ~BIT(host);
     record.excluded = record.excluded & ~BIT(host);
     record.unannounced = record.unannounced & ~BIT(host);
     if
     :: record.is_shrinking && COUNT(record.witnesses & ~BIT(host)) == 3 &&
        (phase != SAVED || (saved.is_shrinking && saved.witnesses == record.witnesses)) ->
        /* Otherwise three hosts have stored a record that is newer than `saved`. */
        record.quorum = 2
     :: else
     fi;
     record.is_shrinking = false;
     record.witnesses = record.witnesses & ~BIT(host)
  :: host = LAST_HOST + 1
  fi;
  announced = announced & ~BIT(host);
  change_count++
}

inline record_announcements() {
  dismiss_surplus();
  chosen = (COUNT(record.witnesses) <= 3 && RULE(THREE_WITNESSES_GAIN_ONE) -> LOWEST(announced)
                                                                           : announced);
  record.witnesses = record.witnesses | chosen;
  record.unannounced = record.unannounced & ~chosen;
  record.quorum = (COUNT(record.witnesses) > 3 -> 3 : record.quorum);
  announced = announced & ~chosen
}

inline take_over() {
  choose_reachable_hosts();
  find_voters(record);
  if
  :: !IS_SEAL(record, chosen) -> goto finish
  :: else
  fi
}

init {
  d_step {
    for (chosen : 1 .. 127) { bit_counts[chosen] = bit_counts[chosen >> 1] + (chosen & 1) };
    chosen = 0 }
  atomic {
    select (next_host : 3 .. 6);
    record.members = BIT(next_host) - 1;
    record.witnesses = record.members;
    record.quorum = (next_host == 3 -> 2 : 3) }
  do
  :: atomic {
       if
       :: phase == NORMAL ->
          copy_record(saved, record);
          if
          :: phase = SAVED
          :: phase = SWAPPING
          :: phase = TAKING_OVER
          fi
       :: phase != TAKING_OVER ->
          if
          :: change_count < CHANGE_LIMIT ->
             select (host : 0 .. LAST_HOST);
             change_member()
          :: announced != 0 -> record_announcements()
          :: COUNT(record.witnesses) == 4 || record.is_shrinking ->
             record.is_shrinking = !record.is_shrinking
          :: COUNT(record.witnesses) == 3 && (record.witnesses & sealed) == 0 &&
             (phase != SAVED || !RULE(QUORUM_FALLS_ONCE_STORED) || saved.witnesses == record.witnesses) ->
             /* Otherwise three hosts have stored a record that is newer than `saved`. */
             record.quorum = 2
          :: else -> goto finish
          fi;
          phase = (phase == SWAPPING -> TAKING_OVER : phase)
       :: lost == 0 && (phase == SAVED || phase == FENCED) ->
          select (host : 0 .. LAST_HOST);
          lost = BIT(host)
       :: PENDING != 0 && phase != TAKING_OVER ->
          if
          :: phase == SAVED -> choose_reachable_hosts()
          :: else -> chosen = REACHABLE
          fi;
          find_voters(record);
          if
          :: (RULE(ANNOUNCEMENT_NEEDS_QUORUM) -> IS_QUORUM(record, chosen) : (chosen & voters) != 0)
          :: else -> goto finish
          fi;
          if
          :: phase == SAVED && (PENDING & ~ACTIVE(saved)) != 0 ->
             check_saved_record(RULE(OLDER_MEMBERSHIP_IS_REFUSED));
             goto finish
          :: else -> announced = announced | PENDING
          fi
       :: phase == SAVED ->
          /* A takeover serves once a quorum has stored its epoch. */
          choose_reachable_hosts();
          find_voters(record);
          if
          :: IS_QUORUM(record, chosen) -> check_saved_record(true)
          :: else
          fi;
          goto finish
       :: phase == TAKING_OVER ->
          take_over();
          sealed = chosen;
          chosen = (RULE(UNREMOVED_MEMBER_IS_ANNOUNCED) -> saved.members & ~record.members : 0);
          announced = announced & ACTIVE(record); /* An exclusion stops the counting first. */
          copy_record(record, saved);
          if
          :: chosen != 0 -> dismiss_surplus()
          :: else
          fi;
          record.unannounced = record.unannounced | chosen;
          record.witnesses = record.witnesses & ~chosen;
          announced = announced & ~chosen;
          saved.members = 0; saved.excluded = 0; saved.unannounced = 0; saved.witnesses = 0;
          phase = FENCED
       :: phase == FENCED ->
          assert(COUNT(REACHABLE & (RULE(UNANNOUNCED_GIVES_NO_LEASE) -> COUNTED : ACTIVE(record))) < 3);
          find_voters(record);
          assert(RULE(ETCD_LEASE_NEEDS_QUORUM) && !IS_QUORUM(record, REACHABLE))
       fi;
       voters = 0;
       chosen = 0;
       host = 0 }
  od;
finish:
  skip
}

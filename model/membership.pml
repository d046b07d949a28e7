/* Which replies let a takeover find every committed write, while members are replaced, excluded,
 * wiped and rolled back, and etcd is restored from a snapshot.
 *
 * There is one write, and a host has one replica. In each state, a takeover is tried with every
 * subset of the hosts as its replies. A restore restarts every daemon. Members are bit masks of hosts.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define DELETION_LEAVES_MARKER 1       /* A deleted replica is never created again. */
#define OUTDATED_RECORD_IS_NOTICED 2   /* A replica that has stored a newer record freezes etcd. */
#define EXCLUSION_RECORDS_COMMIT 3
#define EXCLUDED_IS_NOT_COUNTED 4
#define SEAL_MISSES_AT_MOST_TWO 5
#define EACH_UNCONFIRMED_IS_MISSING 6
#define SEAL_NEEDS_A_REPLY 7            /* A trusted one, also if fewer than three count. */

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

#define LAST_HOST 6
#define MEMBER_LIMIT 5
#define DAMAGE_LIMIT 2
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))

typedef VolumeRecord {
  byte members = 15;
  byte excluded;
  bit shows_write
}

VolumeRecord record, snapshot;
byte next_host = 4; /* Hosts are symmetric, so they join in index order. */
byte holders;       /* Of the write. */
byte lost;
byte deleted;
byte unconfirmed;
byte damage_count;
bit is_committed;
bit has_snapshot;

#define COUNTED \
  (record.members & ~lost & ~(RULE(EXCLUDED_IS_NOT_COUNTED) -> record.excluded : 0))

/* Tries every subset of the members as the replies. */
inline take_over() {
  chosen = record.members & ~lost & ~witnesses;
  do
  :: missing = record.members & ~record.excluded & ~chosen;
     suspect_count = ((missing & ~lost) != 0 -> COUNT(chosen & unconfirmed & ~record.excluded) : 0);
     suspect_count = (RULE(EACH_UNCONFIRMED_IS_MISSING) -> suspect_count : suspect_count > 0);
     assert(COUNT(missing) + suspect_count >= (RULE(SEAL_MISSES_AT_MOST_TWO) -> 3 : 4) ||
            (RULE(SEAL_NEEDS_A_REPLY) &&
             COUNT(missing) + suspect_count >= COUNT(record.members & ~record.excluded)) ||
            !is_committed || record.shows_write || (chosen & holders) != 0);
     if
     :: chosen == 0 -> break
     :: else -> chosen = (chosen - 1) & record.members & ~lost & ~witnesses
     fi
  od;
  missing = 0;
  suspect_count = 0
}

init {
  byte host, chosen, missing, suspect_count;
  byte witnesses; /* The hosts that find the record outdated. */
  do
  :: atomic { !is_committed ->
       select (host : 0 .. LAST_HOST);
       chosen = COUNTED & ~BIT(host);
       select (host : 0 .. LAST_HOST);
       chosen = chosen & ~BIT(host);
       host = 0;
       if
       :: COUNT(chosen) == 3 ->
          holders = chosen;
          is_committed = true
       :: else
       fi;
       chosen = 0 }
  :: d_step { next_host <= LAST_HOST && COUNT(record.members) < MEMBER_LIMIT ->
       record.members = record.members | BIT(next_host);
       next_host++ }
  :: d_step { !has_snapshot && next_host == 4 && damage_count == 0 ->
       has_snapshot = true;
       snapshot.members = record.members;
       snapshot.excluded = record.excluded;
       snapshot.shows_write = record.shows_write }
  :: atomic { select (host : 0 .. LAST_HOST);
       if
       :: skip
       :: HAS(record.members & ~lost, host) && (holders & record.members) != 0 -> /* A fill. */
          holders = holders | BIT(host);
          unconfirmed = unconfirmed & ~BIT(host)
       :: HAS(record.members, host) && record.excluded == 0 ->
          record.excluded = BIT(host);
          record.shows_write = is_committed && RULE(EXCLUSION_RECORDS_COMMIT)
       :: HAS(record.excluded & ~lost, host) -> record.excluded = 0
       :: HAS(record.members, host) &&
          COUNT(COUNTED & ~BIT(host) & (is_committed -> holders : 127)) >= 3 ->
          record.members = record.members & ~BIT(host);
          record.excluded = record.excluded & ~BIT(host);
          holders = holders & ~BIT(host);
          deleted = deleted | BIT(host)
       :: HAS(record.members & ~lost, host) && damage_count < DAMAGE_LIMIT && !has_snapshot ->
          damage_count++;
          holders = holders & ~BIT(host);
          if
          :: lost = lost | BIT(host)
          :: unconfirmed = unconfirmed | BIT(host) /* A rollback that the watermark misses. */
          fi
       fi;
       host = 0 }
  :: d_step { take_over() }
  :: atomic { has_snapshot ->
       /* A member that counts has stored the current record. */
       witnesses = (RULE(DELETION_LEAVES_MARKER) -> deleted : 0) |
                   (RULE(OUTDATED_RECORD_IS_NOTICED) &&
                    (record.members != snapshot.members || record.excluded != snapshot.excluded ||
                     (holders & snapshot.excluded) != 0) -> COUNTED : 0);
       record.members = snapshot.members;
       record.excluded = snapshot.excluded;
       record.shows_write = snapshot.shows_write;
       unconfirmed = 127;
       d_step { take_over() };
       break }
  od
}

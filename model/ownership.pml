/* Changes of a volume's owner: attach, handover, abort, detach, fence and takeover.
 *
 * The members are one abstract quorum. A record that was sent commits unless a higher epoch is
 * promised; a seal sees every committed record and may see any other. A compare-and-swap is one
 * step, and its reply is another. An execution has one write and one lease, each in any epoch,
 * which is all that a violation needs. The 1.1-lease wait is "no lower epoch holds a lease".
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define RESERVED_EPOCH_IS_SKIPPED 1  /* A claim's epoch is above the reserved one. */
#define CLAIM_KEEPS_SUCCESSOR 2      /* A takeover follows a release into the reserved epoch. */
#define RELEASE_DECIDES_OWNER 3      /* An unforced takeover obeys the release that it finds. */
#define SEAL_FENCES_WRITES 4
#define TAKEOVER_WAITS_FOR_LEASES 5
#define RELEASE_WAITS_FOR_LEASES 6
#define REVOKE_BEFORE_SWAP 7
#define SUCCESSOR_IS_BOUND_TO_BOOT 8
#define RECORD_UPDATE_IS_CONDITIONAL 9
#define RECORD_UPDATE_PRECEDES_RELEASE 10
#define SUCCESSOR_MUST_BE_RECORDED 11
#define SUCCESSOR_YIELDS_TO_FORCE 12
#define RESTART_KEEPS_FORCE 13
#define ABORT_REFUSED_AFTER_WRITE 14
#define ABORT_NEEDS_RELEASE 15       /* An abort takes over only if the source has released. */
#define FENCED_OWNER_RECLAIMS 16
#define KEPT_SUCCESSOR_GETS_NEW_EPOCH 17 /* When a source recovers a prepared volume. */
#define DIRECT_EPOCH_IS_SKIPPED 18   /* A claim's epoch is above the one after the opened one. */
#define DIRECT_SUCCESSOR_IS_STORED 19 /* The members know a direct successor before it serves. */
#define DIRECT_SOURCE_RECLAIMS 20
#define FENCE_FOLLOWS_RELEASE 21     /* A fence's claim is a deputy's, and is not forced. */
#define FENCE_CLEARS_PREDECESSOR 22
#define FENCE_WAITS_FOR_LEASES 23

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

#ifndef HOST_COUNT
#define HOST_COUNT 3
#endif
#ifndef COMMAND_LIMIT
#define COMMAND_LIMIT 3
#endif
#ifndef CRASH_LIMIT
#define CRASH_LIMIT 1
#endif
#define EPOCH_LIMIT 15
#define NONE 0
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(index) (1 << (index))

mtype = { IDLE, PREPARED, TRIGGERED, CLAIMED, SEALED, SERVING, SWAPPING, SWAPPED, RELEASING,
          ACCEPTING };
#define SENT 1
#define COMMITTED 2

typedef Successor {
  unsigned attachment : 3;
  unsigned epoch : 4;
  bit is_abort;
  bit has_restarted /* Its host's boot count is above the recorded one. */
}

typedef VolumeRecord {
  unsigned epoch : 4 = 1;
  unsigned opened_epoch : 4 = 1;
  unsigned attachment : 3 = 1;
  unsigned predecessor : 3;
  unsigned source : 3; /* The attachment that prepared the successor. */
  unsigned fenced : 3; /* The attachment that the running takeover must remove. */
  bit is_forced;
  bit is_written; /* The recorded end is past the predecessor's release. */
  Successor successor
}

/* The records of one epoch on the members: NONE, SENT or COMMITTED. */
typedef Tail {
  unsigned write : 2;
  unsigned release : 2;
  unsigned source : 3; /* Of a direct release. */
  unsigned direct_successor : 2; /* The stored record that names the recipient of a direct release. */
  unsigned recipient : 3 /* The attachment that the release names. NONE is a detach. */
}

/* What a host loses in a crash. */
typedef Host {
  mtype phase = IDLE;
  unsigned attachment : 3; /* NONE in a deputy. */
  unsigned epoch : 4;
  unsigned source_epoch : 4; /* Set from a handover until the record shows it. */
  bit holds_lease;
  bit is_waiting_for_leases;
  bit has_sealed_write;
  bit has_sealed_release;
  Successor honoured
}

VolumeRecord record;
Tail tails[EPOCH_LIMIT + 1];
Host hosts[HOST_COUNT];
byte promised_epoch = 1;
byte host_of[COMMAND_LIMIT + 2]; /* By attachment. */
byte attachment_count = 1;
byte command_count;
byte crash_count;
byte used_host_count = 1; /* Hosts are symmetric, so they are first used in index order. */
bit was_write_sent;
bit was_lease_taken;

/* History, read by the assertions only. The sets are bit masks. */
short opened_epochs = BIT(1);
byte served_attachments = BIT(1);
byte superseded_attachments; /* May serve again after an abort only. */
byte ended_attachments;      /* May never serve again. */

#define self hosts[host]
#define own_tail tails[self.epoch]
#define IS_OWNER(index) \
  (hosts[index].phase == SERVING || hosts[index].phase == SWAPPING || hosts[index].phase == SWAPPED)
#define HOLDS_OLDER_LEASE(index) \
  (hosts[index].holds_lease && hosts[index].epoch < self.epoch)
#define IS_OLDER_LEASE_HELD \
  (HOLDS_OLDER_LEASE(0) || HOLDS_OLDER_LEASE(1) || HOLDS_OLDER_LEASE(HOST_COUNT - 1))
#define IS_CLAIM_RUNNING \
  (hosts[0].epoch == record.epoch || hosts[1].epoch == record.epoch || \
   hosts[HOST_COUNT - 1].epoch == record.epoch)
#define IS_RELEASED_TO_SELF                              \
  (tails[record.opened_epoch].release == COMMITTED &&    \
   tails[record.opened_epoch].recipient == self.attachment)
#define opened_tail tails[record.opened_epoch]
#define FOLLOWING_EPOCH \
  (opened_tail.direct_successor != NONE -> record.opened_epoch + 1 : record.successor.epoch)
#define IS_FENCED (RULE(SEAL_FENCES_WRITES) && promised_epoch > self.epoch)
#define CAN_COMMAND (command_count < COMMAND_LIMIT && host <= used_host_count)
#define CAN_SWAP (self.phase == SERVING && self.source_epoch == NONE && record.epoch == self.epoch)
#define CAN_RELEASE                                                       \
  (IS_OWNER(host) &&                                                      \
   (!self.is_waiting_for_leases || !RULE(RELEASE_WAITS_FOR_LEASES)) &&    \
   (self.source_epoch == NONE || !RULE(RECORD_UPDATE_PRECEDES_RELEASE)))
#define IS_DIRECT_RELEASE_DONE(index)                                                    \
  (hosts[index].phase == RELEASING && tails[hosts[index].epoch].release == COMMITTED && \
   tails[hosts[index].epoch].direct_successor != NONE)
#define CAN_ACCEPT_DIRECT(index)                                             \
  (IS_DIRECT_RELEASE_DONE(index) && !hosts[index].honoured.has_restarted && \
   host_of[hosts[index].honoured.attachment] == host)
#define successor_host hosts[host_of[self.honoured.attachment]]

#define set_successor(target, new_attachment, new_epoch, new_is_abort, new_has_restarted) \
  target.epoch = new_epoch;                                                               \
  target.attachment = new_attachment;                                                     \
  target.is_abort = new_is_abort;                                                         \
  target.has_restarted = new_has_restarted
#define clear_successor(target) set_successor(target, NONE, NONE, false, false)

inline reset_host(index) {
  hosts[index].phase = IDLE;
  hosts[index].attachment = NONE;
  hosts[index].epoch = NONE;
  hosts[index].source_epoch = NONE;
  hosts[index].holds_lease = false;
  hosts[index].is_waiting_for_leases = false;
  hosts[index].has_sealed_write = false;
  hosts[index].has_sealed_release = false;
  clear_successor(hosts[index].honoured)
}

inline create_attachment(index) {
  attachment_count++;
  host_of[attachment_count] = index;
  used_host_count = MAX(used_host_count, index + 1)
}

inline open_epoch() {
  assert(!(opened_epochs & BIT(self.epoch)));
  /* A successor may open its epoch after a later claim, which is about to fence it. */
  assert(self.epoch < record.epoch ||
         !((ended_attachments | superseded_attachments) & BIT(self.attachment)));
  opened_epochs = opened_epochs | BIT(self.epoch);
  superseded_attachments = served_attachments & ~BIT(self.attachment);
  served_attachments = served_attachments | BIT(self.attachment);
  self.phase = SERVING
}

inline claim_epoch(claimant, new_is_forced) {
  record.attachment = claimant;
  record.is_forced = new_is_forced;
  reset_host(host);
  self.is_waiting_for_leases = RULE(TAKEOVER_WAITS_FOR_LEASES);
  assert(MAX(record.epoch, record.successor.epoch) < EPOCH_LIMIT);
  record.epoch =
      (RULE(RESERVED_EPOCH_IS_SKIPPED) -> MAX(record.epoch, record.successor.epoch) : record.epoch) + 1;
  record.epoch = MAX(record.epoch, record.opened_epoch + 1 + RULE(DIRECT_EPOCH_IS_SKIPPED));
  if
  :: !RULE(CLAIM_KEEPS_SUCCESSOR) -> clear_successor(record.successor)
  :: else
  fi;
  self.phase = CLAIMED;
  self.attachment = record.attachment;
  self.epoch = record.epoch
}

/* Every committed write of a lower epoch must be at or before the end that is being recorded. */
inline record_end(has_write) {
  for (other : record.opened_epoch .. self.epoch - 1) {
    assert(tails[other].write != COMMITTED || has_write);
    opened_epochs = opened_epochs & ~BIT(other);
    tails[other].write = NONE;
    tails[other].release = NONE;
    tails[other].source = NONE;
    tails[other].direct_successor = NONE;
    tails[other].recipient = NONE
  }
  other = 0
}

inline record_direct_successor() {
  record.source = opened_tail.source;
  set_successor(record.successor, opened_tail.recipient, record.opened_epoch + 1, false, true)
}

inline apply_fence() {
  if
  :: owner == record.fenced ->
     owner = NONE;
     record.predecessor = NONE;
     clear_successor(record.successor)
  :: else ->
     record.predecessor = (RULE(FENCE_CLEARS_PREDECESSOR) -> NONE : record.predecessor)
  fi;
  assert(!has_destination_served || owner != NONE);
  ended_attachments = ended_attachments | BIT(record.fenced);
  record.fenced = NONE
}

inline finish_takeover() {
  has_destination_served = (opened_epochs >> (record.opened_epoch + 1)) != 0 &&
      !record.is_forced && record.fenced != opened_tail.recipient;
  record.is_forced = record.is_forced || (record.fenced != NONE && !RULE(FENCE_FOLLOWS_RELEASE));
  owner = (self.has_sealed_release && !record.is_forced && RULE(RELEASE_DECIDES_OWNER) ->
           tails[record.opened_epoch].recipient : record.attachment);
  if
  :: self.has_sealed_release && opened_tail.direct_successor != NONE -> record_direct_successor()
  :: else
  fi;
  record_end(self.has_sealed_write);
  if
  :: record.is_forced || owner == NONE ->
     record.predecessor = NONE;
     clear_successor(record.successor)
  :: !record.is_forced && owner != NONE && owner == record.successor.attachment ->
     /* Without a release, the end is where the source stopped. With one, a sealed write may be the
      * successor's. */
     record.predecessor = (record.successor.is_abort -> NONE : record.source);
     record.is_written = self.has_sealed_release && self.has_sealed_write;
     clear_successor(record.successor)
  :: else ->
     record.is_written = record.is_written || self.has_sealed_write;
     if
     :: record.successor.attachment == NONE || record.successor.is_abort ->
        clear_successor(record.successor)
     :: else ->
        record.successor.epoch =
            (RULE(KEPT_SUCCESSOR_GETS_NEW_EPOCH) -> self.epoch + 1 : self.epoch)
     fi
  fi;
  if
  :: record.fenced != NONE -> apply_fence()
  :: else
  fi;
  record.attachment = owner;
  record.opened_epoch = self.epoch;
  record.is_forced = false;
  set_successor(self.honoured, record.successor.attachment, record.successor.epoch,
                record.successor.is_abort, record.successor.has_restarted);
  self.has_sealed_write = false;
  self.has_sealed_release = false;
  if
  :: owner != NONE && owner == self.attachment -> open_epoch()
  :: else -> reset_host(host)
  fi;
  has_destination_served = false;
  owner = NONE
}

inline seal_members() {
  promised_epoch = self.epoch;
  self.phase = SEALED;
  if
  :: tails[record.opened_epoch].release != NONE -> self.has_sealed_release = true
  :: tails[record.opened_epoch].release != COMMITTED || opened_tail.direct_successor == SENT
  fi;
  /* A write that precedes a sealed release is sealed too. */
  if
  :: tails[record.opened_epoch].write != NONE ||
     (self.has_sealed_release && tails[FOLLOWING_EPOCH].write != NONE) ->
     self.has_sealed_write = true
  :: tails[record.opened_epoch].write == NONE ||
     (tails[record.opened_epoch].write == SENT && !self.has_sealed_release) ->
     self.has_sealed_write = self.has_sealed_release &&
                             tails[FOLLOWING_EPOCH].write == COMMITTED
  fi
}

inline send_release(successor_attachment) {
  own_tail.release = SENT;
  own_tail.recipient = successor_attachment;
  self.holds_lease = false;
  self.phase = RELEASING
}

inline swap_successor(new_attachment, new_is_abort) {
  record.source = record.attachment;
  set_successor(record.successor, new_attachment, MAX(record.epoch, record.successor.epoch) + 1,
                new_is_abort, false);
  self.phase = SWAPPED
}

proctype run_host(byte host) {
  byte other, owner, has_destination_served; /* Temporaries, zero between steps. */
end:
  do
  /* Guest I/O. */
  :: d_step { IS_OWNER(host) && !self.is_waiting_for_leases && !was_write_sent &&
              self.epoch >= record.opened_epoch ->
       was_write_sent = true;
       own_tail.write = SENT }
  :: d_step { self.phase != IDLE && own_tail.write == SENT && !IS_FENCED ->
       assert(self.epoch >= record.opened_epoch);
       own_tail.write = COMMITTED;
       assert(!IS_OLDER_LEASE_HELD); /* Its holder could return stale data. */
       ended_attachments = ended_attachments | superseded_attachments }
  :: d_step { IS_OWNER(host) && !was_lease_taken && !self.is_waiting_for_leases &&
              (promised_epoch <= self.epoch || record.epoch == self.epoch) ->
       was_lease_taken = true;
       self.holds_lease = true }
  :: d_step { self.holds_lease -> self.holds_lease = false }

  /* Takeover: by attach, by attach --force, by a restarted or fenced owner, by a successor. */
  :: d_step { CAN_COMMAND && self.phase == IDLE && record.attachment == NONE ->
       command_count++;
       create_attachment(host);
       claim_epoch(attachment_count, true);
       self.is_waiting_for_leases = false }
  :: d_step { CAN_COMMAND && record.attachment != NONE && host_of[record.attachment] != host ->
       ended_attachments = BIT(attachment_count + 1) - 1;
       record.fenced = NONE;
       command_count++;
       create_attachment(host);
       claim_epoch(attachment_count, true) }
  :: d_step { self.phase == IDLE && record.attachment != NONE &&
              host_of[record.attachment] == host &&
              record.attachment != record.fenced ->
       claim_epoch(record.attachment, record.is_forced && RULE(RESTART_KEEPS_FORCE)) }
  :: d_step { self.phase == TRIGGERED &&
              (record.successor.attachment == self.attachment || !RULE(SUCCESSOR_MUST_BE_RECORDED)) &&
              (!record.is_forced || !RULE(SUCCESSOR_YIELDS_TO_FORCE)) &&
              (!record.successor.is_abort || IS_RELEASED_TO_SELF || !RULE(ABORT_NEEDS_RELEASE)) ->
       claim_epoch(self.attachment, false) }
  /* A fence of the recorded attachment's host. Another deputy replaces one that has crashed. */
  :: d_step { self.phase == IDLE && record.attachment != NONE && host_of[record.attachment] != host &&
              (record.fenced == NONE -> CAN_COMMAND :
               record.fenced == record.attachment && !IS_CLAIM_RUNNING && host <= used_host_count) ->
       command_count = command_count + (record.fenced == NONE);
       used_host_count = MAX(used_host_count, host + 1);
       record.fenced = record.attachment;
       claim_epoch(record.attachment, record.is_forced);
       self.attachment = NONE }
  :: atomic { self.phase == CLAIMED && record.epoch == self.epoch -> seal_members() }
  :: d_step { self.phase == SEALED && record.epoch == self.epoch &&
              /* A deputy's lease wait and its detach are part of this step. */
              (self.attachment != NONE || !IS_OLDER_LEASE_HELD || !RULE(FENCE_WAITS_FOR_LEASES)) ->
       finish_takeover() }
  :: d_step { self.is_waiting_for_leases && IS_OWNER(host) && !IS_OLDER_LEASE_HELD ->
       self.is_waiting_for_leases = false }
  :: d_step { self.epoch != NONE && record.epoch > self.epoch &&
              (RULE(FENCED_OWNER_RECLAIMS) || self.attachment != record.attachment) ->
       reset_host(host) }

  /* The owner prepares, cancels or aborts a handover. */
  :: d_step { CAN_COMMAND && CAN_SWAP ->
       command_count++;
       self.phase = SWAPPING;
       if
       :: RULE(REVOKE_BEFORE_SWAP) -> clear_successor(self.honoured)
       :: else
       fi }
  :: atomic { self.phase == SWAPPING && record.epoch == self.epoch ->
       if
       :: select (other : 0 .. HOST_COUNT - 1);
          other = (other == host || other > used_host_count -> host == 0 : other);
          create_attachment(other);
          other = 0;
          swap_successor(attachment_count, false)
       :: record.predecessor != NONE -> swap_successor(record.predecessor, true)
       :: record.successor.attachment != NONE ->
          clear_successor(record.successor);
          self.phase = SWAPPED
       fi }
  :: d_step { self.phase == SWAPPED && record.epoch == self.epoch ->
       set_successor(self.honoured, record.successor.attachment, record.successor.epoch,
                     record.successor.is_abort, record.successor.has_restarted);
       self.phase = SERVING }

  /* The owner releases, to a successor or for a detach. */
  :: d_step { CAN_RELEASE && self.honoured.attachment != NONE &&
              successor_host.phase == TRIGGERED &&
              successor_host.attachment == self.honoured.attachment &&
              !(self.honoured.is_abort && (record.is_written || own_tail.write != NONE) &&
                RULE(ABORT_REFUSED_AFTER_WRITE)) ->
       superseded_attachments = superseded_attachments &
           ~(self.honoured.is_abort -> BIT(self.honoured.attachment) : 0);
       send_release(self.honoured.attachment) }
  :: d_step { CAN_COMMAND && CAN_RELEASE && self.phase == SERVING ->
       command_count++;
       send_release(NONE) }
  :: d_step { self.phase == RELEASING && own_tail.release == SENT && own_tail.write != SENT &&
              !IS_FENCED ->
       own_tail.release = COMMITTED;
       ended_attachments = ended_attachments |
                           (own_tail.recipient == NONE -> BIT(self.attachment) : 0) }
  :: d_step { self.phase == RELEASING && own_tail.release == COMMITTED &&
              own_tail.recipient == NONE && record.epoch == self.epoch ->
       record.attachment = NONE;
       record.predecessor = NONE;
       own_tail.write = NONE;
       own_tail.release = NONE;
       clear_successor(record.successor);
       reset_host(host) }

  /* A direct handover. A successor that has crashed, or lost the reply, is never told of it again. */
  :: atomic { CAN_COMMAND && CAN_RELEASE && self.source_epoch == NONE && self.epoch >= record.opened_epoch ->
       command_count++;
       select (other : 0 .. HOST_COUNT - 1);
       other = (other == host || other > used_host_count -> host == 0 : other);
       create_attachment(other);
       other = 0;
       set_successor(self.honoured, attachment_count, self.epoch + 1, false, false);
       own_tail.source = self.attachment;
       own_tail.direct_successor = SENT;
       send_release(attachment_count) }
  :: d_step { IS_DIRECT_RELEASE_DONE(host) && RULE(DIRECT_SOURCE_RECLAIMS) -> reset_host(host) }
  :: atomic { self.phase == IDLE &&
              (CAN_ACCEPT_DIRECT(0) || CAN_ACCEPT_DIRECT(1) || CAN_ACCEPT_DIRECT(HOST_COUNT - 1)) ->
       other = (CAN_ACCEPT_DIRECT(0) -> 0 : (CAN_ACCEPT_DIRECT(1) -> 1 : HOST_COUNT - 1));
       hosts[other].honoured.has_restarted = true;
       self.attachment = hosts[other].honoured.attachment;
       self.source_epoch = hosts[other].epoch;
       self.epoch = hosts[other].epoch + 1;
       other = 0;
       self.phase = ACCEPTING }
  :: d_step { self.phase == ACCEPTING && (!IS_FENCED || !RULE(DIRECT_SUCCESSOR_IS_STORED)) ->
       tails[self.source_epoch].direct_successor = (IS_FENCED -> SENT : COMMITTED);
       open_epoch() }
  :: d_step { self.source_epoch == record.opened_epoch && opened_tail.direct_successor == COMMITTED &&
              record.epoch > self.epoch && !record.is_forced ->
       record_direct_successor();
       reset_host(host) }

  /* The successor. */
  :: d_step { self.phase == IDLE && record.successor.attachment != NONE &&
              host_of[record.successor.attachment] == host &&
              host_of[record.attachment] != host && !record.is_forced ->
       self.phase = TRIGGERED;
       self.attachment = record.successor.attachment }
  :: d_step { self.phase == TRIGGERED &&
              (record.successor.attachment != self.attachment ||
               record.attachment == self.attachment) -> reset_host(host) }
  :: atomic { self.phase == TRIGGERED ->
       select (other : 0 .. HOST_COUNT - 1);
       if
       :: hosts[other].phase == RELEASING && tails[hosts[other].epoch].release == COMMITTED &&
          tails[hosts[other].epoch].recipient == self.attachment &&
          tails[hosts[other].epoch].direct_successor == NONE &&
          /* Only a restart makes a successor forget that it has opened the epoch. */
          (hosts[other].honoured.has_restarted || !(served_attachments & BIT(self.attachment)) ||
           !(opened_epochs & BIT(hosts[other].honoured.epoch))) &&
          !(hosts[other].honoured.has_restarted && RULE(SUCCESSOR_IS_BOUND_TO_BOOT)) ->
          self.source_epoch = hosts[other].epoch;
          self.epoch = hosts[other].honoured.epoch;
          open_epoch()
       :: else
       fi;
       other = 0 }
  :: d_step { self.phase == SERVING && self.source_epoch != NONE &&
              (record.epoch == self.source_epoch || !RULE(RECORD_UPDATE_IS_CONDITIONAL)) ->
       record.successor.is_abort = record.successor.is_abort && opened_tail.direct_successor == NONE;
       record_end(true);
       record.predecessor = (record.successor.is_abort -> NONE : record.attachment);
       record.is_written = false;
       record.attachment = self.attachment;
       record.epoch = self.epoch;
       record.opened_epoch = self.epoch;
       clear_successor(record.successor);
       self.source_epoch = NONE }

  :: d_step { crash_count < CRASH_LIMIT && self.phase != IDLE ->
       crash_count++;
       reset_host(host);
       record.successor.has_restarted = record.successor.has_restarted ||
           (record.successor.attachment != NONE && host_of[record.successor.attachment] == host);
       for (other : 0 .. HOST_COUNT - 1) {
         hosts[other].honoured.has_restarted = hosts[other].honoured.has_restarted ||
             (hosts[other].honoured.attachment != NONE &&
              host_of[hosts[other].honoured.attachment] == host)
       }
       other = 0 }
  od
}

init {
  byte host;
  atomic {
    hosts[0].phase = SERVING;
    hosts[0].attachment = 1;
    hosts[0].epoch = 1;
    for (host : 0 .. HOST_COUNT - 1) { run run_host(host) }
  }
  /* When nothing can run, the volume is detached or its recorded attachment serves it. */
  timeout;
  host = host_of[record.attachment];
  assert(record.attachment == NONE ||
         (self.phase == SERVING && self.attachment == record.attachment &&
          self.epoch == record.epoch && !self.is_waiting_for_leases))
}

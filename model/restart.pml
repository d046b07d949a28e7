/* When a restarted replica may tell a takeover that it is intact: that it has every write which it
 * has acknowledged.
 *
 * One store with one replica. While the daemon is down, the store can return to one earlier image,
 * or etcd to one earlier snapshot. If both return, nothing on the host or in etcd shows it, so an
 * execution with a restored etcd has only rollbacks to images from a later boot than the snapshot.
 * The daemon can crash after each step of a boot. Crashes alone must leave the replica intact.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define WATERMARK_MUST_BE_FINAL 1
#define FINAL_WATERMARK_FOLLOWS_LAST_REPLY 2
#define BOOT_CLEARS_FINAL_FLAG 3
#define BOOT_COUNT_MUST_MATCH 4
#define MEMORY_POSITION_IS_COMPARED 5
#define REBOOT_CLEARS_MEMORY 6
#define CONFIRMATION_MUST_FOLLOW_GAP 7
#define PROOF_NAMES_NEXT_BOOT 8
#define MISMATCH_CLEARS_PROOF 9
#define SERVICE_CLEARS_PROOF 10
#define REBOOT_CLEARS_PROOF 11

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

#define BOOT_LIMIT 5
#define WRITE_LIMIT 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Store {
  byte boot_count = 1;
  byte position;
  byte confirmed_boot_count = 1 /* In the replica's label. */
}

typedef Watermark {
  byte boot_count = 1;
  byte position;
  bit is_final;
  byte intact_since = 1
}

/* What the daemon keeps in memory from its start until the store serves. */
typedef Proof {
  byte boot_count;
  byte next_boot_count;
  byte position;
  byte intact_since /* Zero if there is no proof. */
}

mtype = { DOWN, STARTED, OPENED, COUNTED, RECORDED, RUNNING };

Store store, image;
Watermark watermark, snapshot;
byte memory_boot_count = 1; /* These three survive a crash of the daemon. */
byte memory_position;
Proof proof;
byte acknowledged_position;
mtype phase = RUNNING;
bit has_restored_etcd;
bit has_rolled_back;
bit has_only_crashed = true; /* Since the store last served. */

#define IS_INTACT (store.confirmed_boot_count >= watermark.intact_since)

inline copy_store(target, source) {
  target.boot_count = source.boot_count;
  target.position = source.position;
  target.confirmed_boot_count = source.confirmed_boot_count
}

inline copy_watermark(target, source) {
  target.boot_count = source.boot_count;
  target.position = source.position;
  target.is_final = source.is_final;
  target.intact_since = source.intact_since
}

inline clear_proof() {
  proof.boot_count = 0;
  proof.next_boot_count = 0;
  proof.position = 0;
  proof.intact_since = 0
}

inline start_daemon() {
  if
  :: proof.intact_since != 0 && watermark.boot_count > proof.next_boot_count -> clear_proof()
  :: else
  fi;
  if
  :: proof.intact_since == 0 && (watermark.is_final || !RULE(WATERMARK_MUST_BE_FINAL) ||
                                 memory_boot_count == watermark.boot_count) ->
       proof.boot_count = watermark.boot_count;
       proof.next_boot_count = watermark.boot_count;
       proof.position = (memory_boot_count == watermark.boot_count &&
                         RULE(MEMORY_POSITION_IS_COMPARED) ->
                           MAX(memory_position, watermark.position) : watermark.position);
       proof.intact_since = watermark.intact_since
  :: else
  fi;
  watermark.is_final = watermark.is_final && !RULE(BOOT_CLEARS_FINAL_FLAG);
  phase = STARTED
}

inline open_store() {
  if
  :: proof.intact_since != 0 && store.position >= proof.position &&
     (store.boot_count == proof.boot_count || store.boot_count == proof.next_boot_count ||
      !RULE(BOOT_COUNT_MUST_MATCH)) ->
       proof.boot_count = store.boot_count;
       proof.next_boot_count = store.boot_count + RULE(PROOF_NAMES_NEXT_BOOT)
  :: else ->
       if
       :: RULE(MISMATCH_CLEARS_PROOF) -> clear_proof()
       :: else
       fi
  fi;
  phase = OPENED
}

inline record_boot() {
  watermark.boot_count = store.boot_count;
  watermark.position = store.position;
  watermark.intact_since = (proof.intact_since != 0 -> proof.intact_since : store.boot_count);
  assert(!(RULE(CONFIRMATION_MUST_FOLLOW_GAP) -> IS_INTACT : proof.intact_since != 0) ||
         store.position >= acknowledged_position);
  assert(proof.intact_since != 0 || !has_only_crashed);
  phase = RECORDED
}

init {
end:
  do
  :: d_step { phase == RUNNING && store.position < WRITE_LIMIT ->
       store.position++;
       memory_position = store.position;
       acknowledged_position = MAX(acknowledged_position, store.position) }
  :: d_step { phase == RUNNING && store.position >= acknowledged_position ->
       store.confirmed_boot_count = store.boot_count } /* An owner confirms it. */
  :: d_step { phase == RUNNING -> watermark.position = store.position }
  :: d_step { phase == RUNNING -> /* A clean shutdown. */
       watermark.position = store.position;
       watermark.is_final = true;
       phase = (RULE(FINAL_WATERMARK_FOLLOWS_LAST_REPLY) -> DOWN : RUNNING) }
  :: d_step { phase != DOWN -> phase = DOWN }
  :: d_step { phase == DOWN -> /* A reboot, or a power loss. */
       has_only_crashed = false;
       memory_position = 0;
       memory_boot_count = (RULE(REBOOT_CLEARS_MEMORY) -> 0 : memory_boot_count);
       proof.position = 0;
       if
       :: RULE(REBOOT_CLEARS_PROOF) -> clear_proof()
       :: else
       fi }
  :: d_step { copy_store(image, store) }
  :: d_step { !has_restored_etcd && !has_rolled_back -> copy_watermark(snapshot, watermark) }
  :: d_step { phase == DOWN && (!has_restored_etcd || image.boot_count > snapshot.boot_count) ->
       has_rolled_back = true;
       has_only_crashed = false;
       copy_store(store, image) }
  :: d_step { phase == DOWN && !has_rolled_back ->
       has_restored_etcd = true;
       has_only_crashed = false;
       copy_watermark(watermark, snapshot) }
  :: d_step { phase == DOWN -> start_daemon() }
  :: d_step { phase == STARTED && store.boot_count < BOOT_LIMIT &&
              store.boot_count >= watermark.boot_count && store.position >= watermark.position ->
       open_store() }
  :: d_step { phase == OPENED ->
       store.boot_count++;
       memory_boot_count = store.boot_count;
       memory_position = store.position;
       phase = COUNTED }
  :: d_step { phase == COUNTED -> record_boot() }
  :: d_step { phase == RECORDED ->
       if
       :: RULE(SERVICE_CLEARS_PROOF) -> clear_proof()
       :: else
       fi;
       has_only_crashed = true;
       phase = RUNNING }
  od
}

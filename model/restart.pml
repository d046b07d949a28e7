/* When a restarted replica may tell a takeover that it is intact: that it has every write which it
 * has acknowledged.
 *
 * One store with one replica. While the daemon is down, the store can return to one earlier image,
 * or etcd to one earlier snapshot. If both return, nothing on the host or in etcd shows it, so an
 * execution with a restored etcd has only rollbacks to images from a later boot than the snapshot.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define WATERMARK_MUST_BE_FINAL 1
#define FINAL_WATERMARK_FOLLOWS_LAST_REPLY 2
#define BOOT_CLEARS_FINAL_FLAG 3
#define BOOT_COUNT_MUST_MATCH 4
#define MEMORY_POSITION_IS_COMPARED 5
#define REBOOT_CLEARS_MEMORY 6
#define CONFIRMATION_MUST_FOLLOW_GAP 7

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

Store store, image;
Watermark watermark, snapshot;
byte memory_boot_count = 1; /* These two survive a crash of the daemon. */
byte memory_position;
byte acknowledged_position;
bit is_running = true;
bit has_restored_etcd;
bit has_rolled_back;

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

inline boot() {
  has_proof = (store.boot_count == watermark.boot_count || !RULE(BOOT_COUNT_MUST_MATCH)) &&
              (watermark.is_final || !RULE(WATERMARK_MUST_BE_FINAL) ||
               (memory_boot_count == store.boot_count &&
                (store.position >= memory_position || !RULE(MEMORY_POSITION_IS_COMPARED))));
  store.boot_count++;
  watermark.boot_count = store.boot_count;
  watermark.position = store.position;
  watermark.is_final = watermark.is_final && !RULE(BOOT_CLEARS_FINAL_FLAG);
  watermark.intact_since = (has_proof -> watermark.intact_since : store.boot_count);
  memory_boot_count = store.boot_count;
  memory_position = store.position;
  is_running = true;
  assert(!(RULE(CONFIRMATION_MUST_FOLLOW_GAP) -> IS_INTACT : has_proof) ||
         store.position >= acknowledged_position);
  has_proof = false
}

init {
  bit has_proof;
end:
  do
  :: d_step { is_running && store.position < WRITE_LIMIT ->
       store.position++;
       memory_position = store.position;
       acknowledged_position = MAX(acknowledged_position, store.position) }
  :: d_step { is_running && store.position >= acknowledged_position -> /* An owner confirms it. */
       store.confirmed_boot_count = store.boot_count }
  :: d_step { is_running -> watermark.position = store.position }
  :: d_step { is_running -> /* A clean shutdown. */
       watermark.position = store.position;
       watermark.is_final = true;
       is_running = !RULE(FINAL_WATERMARK_FOLLOWS_LAST_REPLY) }
  :: d_step { is_running -> is_running = false }
  :: d_step { !is_running -> /* A reboot, or a power loss. */
       memory_position = 0;
       memory_boot_count = (RULE(REBOOT_CLEARS_MEMORY) -> 0 : memory_boot_count) }
  :: d_step { copy_store(image, store) }
  :: d_step { !has_restored_etcd && !has_rolled_back -> copy_watermark(snapshot, watermark) }
  :: d_step { !is_running && (!has_restored_etcd || image.boot_count > snapshot.boot_count) ->
       has_rolled_back = true;
       copy_store(store, image) }
  :: d_step { !is_running && !has_rolled_back ->
       has_restored_etcd = true;
       copy_watermark(watermark, snapshot) }
  :: d_step { !is_running && store.boot_count < BOOT_LIMIT &&
              store.boot_count >= watermark.boot_count && store.position >= watermark.position ->
       boot() }
  od
}

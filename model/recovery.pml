/*
 * Deletions and formats across recoveries of the metadata, for one volume on three stores.
 *
 * etcd can lose its data at any time, and a recovery surveys any subset of the stores, so it can
 * repeat a generation's number or restore a deleted volume. Every record counts as proven, as with
 * --accept-unproven. A revision is a generation's number and a counter that restarts with it.
 *
 * Checks that no recovery deletes a write that has followed the last `volume delete`, and that no
 * store is formatted for a volume that a recovery has merely omitted.
 */

/* Rules. check.sh removes each in turn, and expects a violation. */
#define DELETION_FOLLOWS_REVISION 1
#define DELETION_NAMES_GENERATION 2
#define SEAL_NAMES_GENERATION 3
#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define IS_DISABLED(rule) (DISABLED_RULE == rule)

#define STORE_COUNT 3
#define RECOVERY_LIMIT 3
#define COUNTER_LIMIT 3
#define GET_NUMBER(revision) ((revision) / (COUNTER_LIMIT + 1))
#define REVISION (number * (COUNTER_LIMIT + 1) + counter)

typedef Store {
  bool has_replica = true;
  bool has_live_write; /* It has followed every deletion. */
  byte record_revision;
  byte marker_revision; /* Zero without a volume marker. */
  byte last_number;
  byte sealed_number;
  byte sealed_id;
  byte ids[RECOVERY_LIMIT + 1]; /* The label's generation ids, by number. */
}

Store stores[STORE_COUNT];
byte number, id, counter; /* Of etcd. Ids count the recoveries, so they are unique. */
bool has_record = true;
bool is_deleted;

/* A store that has another id for etcd's number would freeze the metadata. */
#define CAN_SERVE(index) \
  (stores[index].last_number < number || \
   (stores[index].last_number == number && stores[index].ids[number] == id))
#define IS_SURVEYED(index) ((survey >> index) & 1)

inline record_generation(index) {
  stores[index].last_number = number;
  stores[index].ids[number] = id
}

/* Sets has_final_deletion if a surveyed marker has followed every surveyed record. */
inline find_final_deletion() {
  for (i : 0 .. STORE_COUNT - 1) {
    is_final = IS_SURVEYED(i) && stores[i].marker_revision != 0;
    for (j : 0 .. STORE_COUNT - 1) {
      record_number = GET_NUMBER(stores[j].record_revision);
      is_final = is_final && (!IS_SURVEYED(j) || !stores[j].has_replica ||
          ((IS_DISABLED(DELETION_FOLLOWS_REVISION) ||
            stores[j].record_revision < stores[i].marker_revision) &&
           (IS_DISABLED(DELETION_NAMES_GENERATION) ||
            stores[i].ids[record_number] == stores[j].ids[record_number])))
    }
    has_final_deletion = has_final_deletion || is_final
  }
}

inline recover_metadata() {
  find_final_deletion();
  number = 1;
  for (i : 0 .. STORE_COUNT - 1) {
    number = (IS_SURVEYED(i) && stores[i].last_number >= number -> stores[i].last_number + 1 : number)
  }
  id++;
  counter = 0;
  has_record = false;
  for (i : 0 .. STORE_COUNT - 1) {
    if
    :: IS_SURVEYED(i) ->
      record_generation(i);
      stores[i].sealed_number = number;
      stores[i].sealed_id = id;
      assert(!(has_final_deletion && stores[i].has_live_write));
      stores[i].has_replica = stores[i].has_replica && !has_final_deletion;
      has_record = has_record || stores[i].has_replica
    :: else
    fi
  }
}

active proctype run_cluster() {
  byte i, j, survey, record_number;
  bool is_final, has_final_deletion;
  do
  :: atomic {
      select(i : 0 .. STORE_COUNT - 1);
      if
      :: has_record && counter < COUNTER_LIMIT - 1 && CAN_SERVE(i) && stores[i].has_replica ->
        /* An epoch opens and writes. */
        counter++;
        record_generation(i);
        stores[i].record_revision = REVISION;
        stores[i].has_live_write = true
      :: has_record ->
        counter++;
        has_record = false;
        is_deleted = true;
        for (j : 0 .. STORE_COUNT - 1) { stores[j].has_live_write = false }
      :: is_deleted && CAN_SERVE(i) ->
        record_generation(i);
        stores[i].marker_revision = REVISION;
        stores[i].has_replica = false
      :: !has_record && number != 0 && stores[i].sealed_number == number &&
         (IS_DISABLED(SEAL_NAMES_GENERATION) || stores[i].sealed_id == id) ->
        /* A store that is out of service would be formatted. */
        assert(!stores[i].has_live_write)
      :: id < RECOVERY_LIMIT ->
        select(survey : 0 .. (1 << STORE_COUNT) - 1);
        is_deleted = false;
        recover_metadata()
      :: skip
      fi;
      i = 0; j = 0; survey = 0; record_number = 0; is_final = false; has_final_deletion = false
    }
  od
}

/* One command whose swap the network may deliver to etcd at any time.
 *
 * Once the command's failure is definite, or a later command has run, the record must not change.
 * Once the host's writer is idle, it must have etcd's record.
 *
 * -DDISABLED_RULE=NAME removes one of the rules below. check.sh requires a violation for each. */

#define SWAP_REQUIRES_SLOT 1
#define SWAP_REQUIRES_LEADER 2
#define FAILURE_AWAITS_REVOCATION 3
#define LATER_COMMAND_AWAITS_REVOCATION 4
#define WRITER_CANCELS_SWAP 5

#ifndef DISABLED_RULE
#define DISABLED_RULE 0
#endif
#define RULE(name) (DISABLED_RULE != name)

mtype = { UNSENT, PENDING, FINISHED };

/* In etcd. */
bit is_slot_valid = true;
bit is_term_current = true;
bit is_applied;

mtype call = PENDING;   /* At the leader. */
mtype change = UNSENT;  /* At the host's writer. */
bit is_swap_in_flight;
bit is_known_to_writer;
bit is_outcome_final;   /* History. */

#define CAN_APPLY \
  ((is_slot_valid || !RULE(SWAP_REQUIRES_SLOT)) && (is_term_current || !RULE(SWAP_REQUIRES_LEADER)))

init {
end:
  do
  :: d_step { change != FINISHED -> change = PENDING; is_swap_in_flight = true }
  :: atomic { is_swap_in_flight ->
       is_swap_in_flight = false;
       assert(is_applied || !CAN_APPLY || !is_outcome_final);
       is_applied = is_applied || CAN_APPLY;
       if
       :: change == PENDING -> change = FINISHED; is_known_to_writer = is_applied
       :: skip /* The reply is lost. */
       fi }
  /* The change expires. */
  :: d_step { change == PENDING ->
       is_slot_valid = is_slot_valid && !RULE(WRITER_CANCELS_SWAP);
       is_known_to_writer = is_applied;
       change = FINISHED }
  :: d_step { change == FINISHED -> assert(is_known_to_writer == is_applied) }

  /* The leader revokes the token, or loses its key. */
  :: d_step { is_term_current -> is_slot_valid = false }
  :: is_term_current = false
  /* The failure is definite, or has an unknown outcome. */
  :: d_step { call == PENDING && (!is_slot_valid || !RULE(FAILURE_AWAITS_REVOCATION)) ->
       call = FINISHED;
       is_outcome_final = true }
  :: call = FINISHED
  /* A later command. The next leader knows nothing of the token. */
  :: d_step { call == FINISHED &&
              (!is_term_current || !is_slot_valid || !RULE(LATER_COMMAND_AWAITS_REVOCATION)) ->
       is_outcome_final = true }
  od
}

/*
 * One stream on a single store that loses segments, under rules S14 and S15 of docs/guarantees.md.
 *
 * The writer pipelines its segments and publishes its durable slot at any later time. The store loses any segments at any
 * time. A walker reads or seals the stream once, and lists it beside its visits. Each slot has one key. Trimming and
 * liveness are not modelled.
 *
 * Configuration: -DSEGMENT_COUNT=3
 */

#define MUTATED(name) (MUTATION == name)
mtype = {
  NO_MUTATION,
  WRITER_PUBLISHES_UNCONFIRMED_SLOT, WALKER_IGNORES_RECORD, SEALER_USES_EARLIER_RECORD, WALKER_DOES_NOT_AWAIT_LISTING,
  WALKER_SKIPS_LAST_SEGMENT, LATER_SEGMENT_PROVES_DURABILITY
};
mtype:content = { EMPTY, SEGMENT, SEAL };

#define OPEN 255
#define MAX(first, second) (first > second -> first : second)

mtype:content slots[SEGMENT_COUNT + 1] = EMPTY;
/* The durable slot in each segment's footer. */
byte declared_slot[SEGMENT_COUNT];

/* The stream record. */
byte record_slot;
byte end_slot = OPEN;

/* Only the assertions read these. */
bool was_written[SEGMENT_COUNT];
bool was_lost_during_walk;

#define WRITE_SEGMENT(slot) \
  :: d_step { slot < sent_count && !was_written[slot] && slots[slot] == EMPTY -> slots[slot] = SEGMENT; was_written[slot] = true }

active proctype Writer() {
  byte sent_count, durable_count;
end:
  do
  :: d_step { sent_count < SEGMENT_COUNT -> declared_slot[sent_count] = durable_count; sent_count++ }
  WRITE_SEGMENT(0) WRITE_SEGMENT(1) WRITE_SEGMENT(2)
  :: d_step { durable_count < sent_count && was_written[durable_count] -> durable_count++ }
  :: d_step { end_slot == OPEN -> record_slot = (MUTATED(WRITER_PUBLISHES_UNCONFIRMED_SLOT) -> sent_count : durable_count) }
  od
}

#define LOSE_SEGMENT(slot) :: d_step { slots[slot] == SEGMENT -> slots[slot] = EMPTY; was_lost_during_walk = true }

active proctype Environment() {
end:
  do
  LOSE_SEGMENT(0) LOSE_SEGMENT(1) LOSE_SEGMENT(2)
  od
}

active proctype Walker() {
  bool is_sealer, is_at_gap, is_listing_done;
  byte slot, evidence_slot, required_slot, earlier_record_slot, listed_count, last_listed_slot;
  atomic {
    if
    :: is_sealer = true
    :: is_sealer = false
    fi;
    for (slot : 0 .. SEGMENT_COUNT - 1) {
      required_slot = (slots[slot] == SEGMENT -> MAX(required_slot, declared_slot[slot]) : required_slot)
    }
    slot = 0; earlier_record_slot = record_slot; was_lost_during_walk = false
  }
  do
  :: d_step { !is_at_gap && slots[slot] == SEGMENT -> slot++ }
  :: d_step { !is_at_gap && slots[slot] != SEGMENT -> slots[slot] = (is_sealer -> SEAL : slots[slot]); is_at_gap = true }
  :: d_step { listed_count < SEGMENT_COUNT ->
       last_listed_slot = (slots[listed_count] == SEGMENT -> listed_count : last_listed_slot); listed_count++ }
  :: d_step { listed_count == SEGMENT_COUNT && !is_listing_done ->
       is_listing_done = true;
       if
       :: slots[last_listed_slot] == SEGMENT && !MUTATED(WALKER_SKIPS_LAST_SEGMENT) ->
         evidence_slot = (MUTATED(LATER_SEGMENT_PROVES_DURABILITY) -> last_listed_slot : declared_slot[last_listed_slot])
       :: else
       fi }
  /* A reader reads the record. A sealer's swap fails unless it has read the current one. */
  :: atomic { is_at_gap && (is_listing_done || MUTATED(WALKER_DOES_NOT_AWAIT_LISTING)) ->
       if
       :: MUTATED(WALKER_IGNORES_RECORD)
       :: MUTATED(SEALER_USES_EARLIER_RECORD) && is_sealer -> evidence_slot = MAX(evidence_slot, earlier_record_slot)
       :: else -> evidence_slot = MAX(evidence_slot, record_slot)
       fi;
       if
       :: evidence_slot > slot -> slot = evidence_slot; is_at_gap = false
       :: else ->
         /* The log includes each slot that the store shows to be durable, so that reading it reports a loss. */
         assert(slot >= record_slot && (slot >= required_slot || was_lost_during_walk));
         /* No loss is reported for a segment that never arrived. */
         for (listed_count : 0 .. SEGMENT_COUNT - 1) { assert(listed_count >= slot || was_written[listed_count]) }
         end_slot = (is_sealer -> slot : OPEN);
         break
       fi }
  od
}

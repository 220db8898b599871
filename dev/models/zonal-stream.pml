/*
 * One stream on three zones, under rules S8 to S10 and S15 of docs/guarantees.md. Zones lose their data any number of times.
 *
 * The writer never learns that it is deposed, so it also stands for one that resumes after any pause. Each walker reads
 * without a leader, or seals the stream. Requests can be lost or applied late: a write takes effect when it is first
 * observed. Shards, roots and liveness are not modelled.
 *
 * Configuration: -DSEGMENT_COUNT=1 -DWALKER_COUNT=2
 * Configuration: -DSEGMENT_COUNT=2 -DWALKER_COUNT=1
 */

#define MUTATED(name) (MUTATION == name)
mtype = {
  NO_MUTATION,
  ONE_COPY_CONFIRMS, THREE_COPIES_NEED_NO_MARKER, WRITER_SKIPS_MARKER, WRITER_READS_MARKER_FIRST, MARKER_REAPPEARS,
  ONE_SEAL_ENDS_STREAM, TIE_ENDS_STREAM, SEALER_SKIPS_MAIN_COPY, SEALER_SKIPS_MARKER, SEALER_USES_OWN_END,
  SEALER_IGNORES_TRIM, END_SEALS_ARE_DELETED, LISTED_COPY_NEEDS_NO_MAIN_COPY,
  READER_TRUSTS_ONE_COPY, READER_STOPS_AT_ONE_ZONE, READER_SKIPS_MARKER, READER_IGNORES_TRIM, READER_IGNORES_END
};
mtype:phase = { IDLE, READING, VALIDATING, SEALING, PUBLISHING };

#define SLOT_COUNT (SEGMENT_COUNT + 1)
#define OPEN 255

/* Sets of zones are bit masks. */
#define ALL_ZONES 7
#define HAS(zones, zone) ((zones & (1 << zone)) != 0)
#define ADD(zones, zone) zones = zones | (1 << zone)
#define SIZE(zones) ((zones & 1) + ((zones >> 1) & 1) + ((zones >> 2) & 1))

/* The zones. Lost zones have no marker. */
byte segment_zones[SLOT_COUNT];
byte seal_zones[SLOT_COUNT];
byte intact_zones = ALL_ZONES;

/* The main store: the stream record, and the copies that sealers have made. */
byte trim_slot;
byte end_slot = OPEN;
bool has_main_copy[SLOT_COUNT];

/* The writer has sent the segments before sent_count, and has acknowledged those before durable_count. */
byte sent_count;
byte durable_count;
bool declares_predecessor[SLOT_COUNT];

/* The longest log that any reply has reflected. Only the assertions read it. */
byte reported_count;

#define FINDS_MARKER(zone) (HAS(intact_zones, zone) || MUTATED(MARKER_REAPPEARS))

/* Deletions and late writes can leave anything in such a slot. */
#define IS_GARBAGE(slot) (slot < trim_slot || slot > end_slot || (MUTATED(END_SEALS_ARE_DELETED) && slot == end_slot))
#define MAY_HOLD_SEGMENT(slot, zone) (slot < sent_count && (IS_GARBAGE(slot) || !HAS(seal_zones[slot], zone)))
/* S9: the segment at the end may be deleted. */
#define MAY_LACK_SEGMENT(slot, zone) (IS_GARBAGE(slot) || slot == end_slot || !HAS(segment_zones[slot], zone))

inline observe_segment(observed_slot, zone) {
  if
  :: IS_GARBAGE(observed_slot)
  :: else -> ADD(segment_zones[observed_slot], zone)
  fi
}

/* P1: what a reply has reflected stays in the log. */
inline report_log(slot_count) {
  assert(slot_count <= end_slot);
  reported_count = (slot_count > reported_count -> slot_count : reported_count)
}

/* A marker read directly after a reply accepts every reply that a later read would. */
#define WRITER_FINDS_MARKER(slot, zone) \
  (FINDS_MARKER(zone) || MUTATED(WRITER_SKIPS_MARKER) || HAS(early_marker_zones[slot], zone))
#define WRITE_COPY(slot, zone) \
  :: d_step { slot >= durable_count && MAY_HOLD_SEGMENT(slot, zone) && !HAS(replied_zones[slot], zone) -> \
       observe_segment(slot, zone); \
       ADD(replied_zones[slot], zone); \
       if :: WRITER_FINDS_MARKER(slot, zone) -> ADD(verified_zones[slot], zone) :: else fi; \
       if \
       :: SIZE(verified_zones[slot]) == (MUTATED(ONE_COPY_CONFIRMS) -> 1 : 2) \
          || (MUTATED(THREE_COPIES_NEED_NO_MARKER) && replied_zones[slot] == ALL_ZONES) -> \
         replied_zones[slot] = ALL_ZONES; verified_zones[slot] = ALL_ZONES \
       :: else \
       fi }

active proctype Writer() {
  /* A slot is confirmed once both sets are full. */
  byte replied_zones[SLOT_COUNT], verified_zones[SLOT_COUNT], early_marker_zones[SLOT_COUNT];
end:
  do
  :: d_step { sent_count < SEGMENT_COUNT ->
       declares_predecessor[sent_count] = (durable_count == sent_count);
       early_marker_zones[sent_count] = (MUTATED(WRITER_READS_MARKER_FIRST) -> intact_zones : 0);
       sent_count++ }
  WRITE_COPY(0, 0) WRITE_COPY(0, 1) WRITE_COPY(0, 2)
  WRITE_COPY(1, 0) WRITE_COPY(1, 1) WRITE_COPY(1, 2)
  :: d_step { verified_zones[durable_count] == ALL_ZONES -> durable_count++; report_log(durable_count) }
  :: d_step { end_slot == OPEN && trim_slot < durable_count ->
       segment_zones[trim_slot] = 0; seal_zones[trim_slot] = 0; has_main_copy[trim_slot] = false;
       trim_slot++ }
  od
}

inline move_to_slot(next_slot) {
  slot = next_slot; holding_zones = 0; lacking_zones = 0
}

inline finish_walk() {
  move_to_slot(0); required_count = 0; state = IDLE
}

/* P1: a read includes everything that was reported before it began. */
inline answer_read(slot_count) {
  assert(slot_count >= required_count);
  report_log(slot_count);
  finish_walk()
}

#define COUNTS_REPLY(zone) (!HAS((holding_zones | lacking_zones), zone) && \
  ((state == READING && (FINDS_MARKER(zone) || MUTATED(READER_SKIPS_MARKER))) || \
   (state == SEALING && (FINDS_MARKER(zone) || MUTATED(SEALER_SKIPS_MARKER)))))
#define VISIT_KEY(zone) \
  :: d_step { COUNTS_REPLY(zone) && MAY_HOLD_SEGMENT(slot, zone) -> \
       observe_segment(slot, zone); \
       ADD(holding_zones, zone); \
       if \
       :: SIZE(holding_zones) == 2 || (state == READING && MUTATED(READER_TRUSTS_ONE_COPY)) -> move_to_slot(slot + 1) \
       :: else \
       fi } \
  :: d_step { COUNTS_REPLY(zone) && MAY_LACK_SEGMENT(slot, zone) -> \
       ADD(lacking_zones, zone); \
       if :: state == SEALING && !IS_GARBAGE(slot) -> ADD(seal_zones[slot], zone) :: else fi; \
       if \
       :: state == READING && (SIZE(lacking_zones) == 2 || MUTATED(READER_STOPS_AT_ONE_ZONE)) -> \
         move_to_slot(slot); state = VALIDATING \
       :: state == SEALING && (SIZE(lacking_zones) == 2 || MUTATED(ONE_SEAL_ENDS_STREAM)) -> \
         move_to_slot(slot); state = PUBLISHING \
       :: else \
       fi }

active [WALKER_COUNT] proctype Walker() {
  mtype:phase state = IDLE;
  byte slot, holding_zones, lacking_zones, required_count;
end:
  do
  :: d_step { state == IDLE -> state = READING; slot = trim_slot; required_count = reported_count }
  VISIT_KEY(0) VISIT_KEY(1) VISIT_KEY(2)
  /* Any copy of the next segment can declare this one durable. */
  :: d_step { state == READING && slot + 1 < sent_count && declares_predecessor[slot + 1] -> move_to_slot(slot + 1) }
  :: d_step { state == VALIDATING ->
       if
       :: end_slot != OPEN && !MUTATED(READER_IGNORES_END) -> answer_read(end_slot)
       :: (end_slot == OPEN || MUTATED(READER_IGNORES_END)) && (trim_slot <= slot || MUTATED(READER_IGNORES_TRIM)) ->
         answer_read(slot)
       :: else -> finish_walk()
       fi }
  /* A candidate seals at once, and a reader when it cannot decide a slot. */
  :: d_step { state == READING -> move_to_slot(slot); required_count = 0; state = SEALING }
  :: d_step { state == SEALING && holding_zones != 0 && lacking_zones != 0 ->
       if
       :: MUTATED(TIE_ENDS_STREAM) -> move_to_slot(slot); state = PUBLISHING
       :: else ->
         has_main_copy[slot] = !IS_GARBAGE(slot) && !MUTATED(SEALER_SKIPS_MAIN_COPY);
         move_to_slot(slot + 1)
       fi }
  /* S15: a listing can show a copy in the third zone, which the sealer includes although two zones hold seals. */
  :: d_step { state == PUBLISHING && (MAY_HOLD_SEGMENT(slot, 0) || MAY_HOLD_SEGMENT(slot, 1) || MAY_HOLD_SEGMENT(slot, 2)) ->
       has_main_copy[slot] = !IS_GARBAGE(slot) && !MUTATED(LISTED_COPY_NEEDS_NO_MAIN_COPY);
       move_to_slot(slot + 1); state = SEALING }
  /* One swap of the stream record validates the walk and publishes the end. */
  :: d_step { state == PUBLISHING ->
       if
       :: end_slot == OPEN && (trim_slot <= slot || MUTATED(SEALER_IGNORES_TRIM)) ->
         end_slot = slot;
         assert(end_slot >= reported_count);
         report_log(slot)
       :: end_slot != OPEN && trim_slot <= slot && MUTATED(SEALER_USES_OWN_END) ->
         assert(slot >= reported_count);
         report_log(slot)
       :: else
       fi;
       finish_walk() }
  od
}

/* The zones are symmetric, so they are lost for the first time in ascending order. */
#define LOSE_ZONE(zone) \
  :: d_step { (intact_zones & ((1 << zone) - 1)) == 0 -> \
       intact_zones = intact_zones & ~(1 << zone); \
       for (index : 0 .. SEGMENT_COUNT) { \
         segment_zones[index] = segment_zones[index] & ~(1 << zone); \
         seal_zones[index] = seal_zones[index] & ~(1 << zone) } \
       index = 0 }

active proctype Environment() {
  byte index;
end:
  do
  LOSE_ZONE(0) LOSE_ZONE(1) LOSE_ZONE(2)
  /* S7, once the roots cover the stream. */
  :: d_step { end_slot != OPEN && trim_slot < end_slot -> trim_slot = end_slot }
  /* P4: until a second zone is lost, every reported slot that is not trimmed has a copy. */
  :: d_step { SIZE(intact_zones) >= 2 ->
       for (index : 0 .. SEGMENT_COUNT) {
         assert(index < trim_slot || index >= reported_count || has_main_copy[index]
                || (segment_zones[index] & intact_zones) != 0) }
       index = 0 }
  od
}

/*
 * A successor claims a shard in its root before the current epoch has ended (S19, S20).
 *
 * Stream 0 is the old leader's. It pipelines two slots, each with a commit, the release or only other shards' sections. That
 * leader also writes a checkpoint, and trims. Each candidate writes one segment to its own stream, and can stop at any step. It
 * claims the root at any time before or after it finds the end, by a release or by a seal. The first successor writes a checkpoint,
 * after which stream 0 is trimmed to its end. A read-only reader walks once.
 *
 * With IS_STOPPING, the old leader writes a release, and its checkpoint is the final one, which covers that release.
 *
 * With IS_ZONAL, a slot of stream 0 can have a single copy, which each candidate includes or not. zonal-stream.pml has the loss of
 * a zone. With RESTORES_ROOT, the store gets any earlier copy of the root once. Lost segments and liveness are not modelled.
 *
 * Configuration: -DCANDIDATE_COUNT=1 -DHAS_READER=1 -DIS_ZONAL=1 -DRESTORES_ROOT=1 -DIS_STOPPING=1
 * Configuration: -DCANDIDATE_COUNT=2 -DHAS_READER=0 -DIS_ZONAL=1 -DRESTORES_ROOT=1 -DIS_STOPPING=0
 * Configuration: -DCANDIDATE_COUNT=1 -DHAS_READER=1 -DIS_ZONAL=1 -DRESTORES_ROOT=1 -DIS_STOPPING=0
 * Configuration: -DCANDIDATE_COUNT=2 -DHAS_READER=1 -DIS_ZONAL=0 -DRESTORES_ROOT=0 -DIS_STOPPING=0
 * Configuration: -DCANDIDATE_COUNT=2 -DHAS_READER=1 -DIS_ZONAL=0 -DRESTORES_ROOT=0 -DIS_STOPPING=1
 */

#define MUTATED(name) (MUTATION == name)
mtype = {
  NO_MUTATION,
  START_PRECEDES_PUBLISHED_END, START_PRECEDES_DURABLE_RELEASE, START_PRECEDES_RECORD, RECORD_PRECEDES_CLAIM,
  RECORD_IGNORES_LINEAGE, CANDIDATE_REPLACES_CLAIM, CANDIDATE_SEALS_ONLY_LAST_STREAM, CHECKPOINT_REPLACES_CLAIM,
  CLAIM_IGNORES_COVERED_RELEASE,
  READER_IGNORES_PUBLISHED_END, READER_IGNORES_RELEASE, READER_SKIPS_UNDER_OLD_ROOT
};
mtype:content = { EMPTY, SINGLE_COPY, SEGMENT, SEAL, SEALED_SINGLE_COPY };

#define OPEN 3
mtype:content old_slots[3] = EMPTY;
/* The first slot of each candidate's stream. A candidate writes no other. */
mtype:content new_slots[3] = EMPTY;
byte end_slot[3] = OPEN;
byte trim_slot;

/* A log is a set of commits: bits 0 and 1 are the slots of stream 0, and bit 1 + c is the commit of candidate c. */
byte shard_slots, release_slot;
#define OLD_LOG(end) (shard_slots & ((1 << (end)) - 1))
#define COMMIT(candidate) (2 << (candidate))
/* The log on which each candidate has decided its commit. */
byte base_log[3];

/*
 * A root is one byte, which is also its version token. It has the streams of up to two successors, the end of the old epoch
 * unless the first successor is only a claim, and whether the old leader and the first successor have written their checkpoints.
 */
#define FIRST(root) ((root) & 3)
#define SECOND(root) ((root) >> 2 & 3)
#define OLD_END(root) ((root) >> 4 & 3)
#define WITH_OLD_END(root, end) ((root) & ~48 | (end) << 4)
#define OLD_CHECKPOINT 64
#define NEW_CHECKPOINT 128
#define INITIAL_ROOT (OPEN << 4)
byte root = INITIAL_ROOT, root_copy = INITIAL_ROOT;

/* A walk ignores the sections that its root's checkpoint covers, so it cannot find such a release. */
#define COVERS_RELEASE(root) (IS_STOPPING && ((root) & OLD_CHECKPOINT))

/* The revision record names an epoch by its stream, and whether its checkpoint is included. */
byte recorded_stream;
bool has_recorded_checkpoint;
#define DESCENDS(root, stream, has_checkpoint) \
  ((stream) == 0 -> !(has_checkpoint) || ((root) & OLD_CHECKPOINT) \
    : (stream) == SECOND(root) || ((stream) == FIRST(root) && (!(has_checkpoint) || ((root) & NEW_CHECKPOINT))))
#define MAY_RECORD(root) DESCENDS(root, recorded_stream, has_recorded_checkpoint)

/* Only the assertions read these. */
byte observed_log;
bool was_root_restored;

inline check_result(log, required_log) {
  assert((required_log & ~(log)) == 0);
  assert(((log) & ~observed_log) == 0 || (observed_log & ~(log)) == 0);
  observed_log = observed_log | (log)
}

#define WRITE_SEGMENT(slot) \
  :: d_step { IS_ZONAL && (written_slots >> slot & 1) == 0 && old_slots[slot] == EMPTY -> old_slots[slot] = SINGLE_COPY } \
  :: d_step { (written_slots >> slot & 1) == 0 && (old_slots[slot] == EMPTY || old_slots[slot] == SINGLE_COPY) -> \
       old_slots[slot] = SEGMENT; written_slots = written_slots | 1 << slot }

active proctype OldLeader() {
  byte written_slots, durable_count;
  bool has_checkpoint, is_recorded;
  atomic {
    if
    :: !IS_STOPPING -> shard_slots = 3; release_slot = OPEN
    :: !IS_STOPPING -> shard_slots = 2; release_slot = OPEN
    :: shard_slots = 1; release_slot = 1
    :: shard_slots = 0; release_slot = 0
    fi;
    run Store(); run Candidate(1);
    if
    :: CANDIDATE_COUNT == 2 -> run Candidate(2)
    :: else
    fi;
    if
    :: HAS_READER -> run Reader()
    :: else
    fi
  }
end:
  do
  WRITE_SEGMENT(0) WRITE_SEGMENT(1)
  :: d_step { durable_count < 2 && (written_slots >> durable_count & 1) -> durable_count++; check_result(OLD_LOG(durable_count), 0) }
  :: d_step { (IS_STOPPING -> durable_count > release_slot : durable_count > 0 && OLD_LOG(1)) && !has_checkpoint &&
         (root == INITIAL_ROOT || MUTATED(CHECKPOINT_REPLACES_CLAIM)) ->
       root = INITIAL_ROOT | OLD_CHECKPOINT; has_checkpoint = true }
  :: d_step { has_checkpoint && !is_recorded && recorded_stream == 0 -> has_recorded_checkpoint = true; is_recorded = true }
  :: d_step { durable_count > 0 && (is_recorded || (OLD_LOG(1) == 0 && release_slot != 0)) && end_slot[0] == OPEN && trim_slot == 0 ->
       trim_slot = 1 }
  /* S5: a recorded checkpoint covers the release. */
  :: d_step { ((recorded_stream != 0 && has_recorded_checkpoint) || (is_recorded && IS_STOPPING)) &&
         end_slot[0] == OPEN && trim_slot < durable_count ->
       trim_slot = durable_count }
  /* S6: it has not sent a release, and its record has no end. */
  :: d_step { release_slot == OPEN && end_slot[0] == OPEN -> assert(observed_log < COMMIT(1)) }
  od
}

proctype Store() {
end:
  do
  :: d_step { recorded_stream != 0 && has_recorded_checkpoint && end_slot[0] != OPEN && trim_slot < end_slot[0] -> trim_slot = end_slot[0] }
  :: d_step { trim_slot > 0 && old_slots[0] != EMPTY -> old_slots[0] = EMPTY }
  :: d_step { trim_slot > 1 && old_slots[1] != EMPTY -> old_slots[1] = EMPTY }
  :: d_step { RESTORES_ROOT && !was_root_restored && root_copy != root -> root_copy = root }
  :: d_step { RESTORES_ROOT && !was_root_restored && root_copy != root -> root = root_copy; root_copy = 0; was_root_restored = true }
  od
}

#define PREVIOUS FIRST(known_root)
#define HAS_PREDECESSOR_END (PREVIOUS == 0 || previous_end != OPEN)

proctype Candidate(byte self) {
  byte known_root, own_root, slot, old_end = OPEN, previous_end = OPEN;
  bool is_sealed, knows_release, is_recorded, is_written, is_acknowledged;
  /* A candidate that loses its swap starts again, as one that starts later does. */
  d_step {
    known_root = root;
    if
    :: MUTATED(CANDIDATE_REPLACES_CLAIM) && OLD_END(root) == OPEN -> known_root = root & ~15
    :: else
    fi;
    old_end = OLD_END(known_root)
  }
end:
  do
  /* The search for the end of the old epoch. S9: a release after an included single copy is not durable. */
  :: d_step { old_end == OPEN && !is_sealed && old_slots[slot] == SEGMENT ->
       old_end = (slot == release_slot && (old_slots[0] == SEGMENT || trim_slot > 0) && !COVERS_RELEASE(known_root) -> slot + 1 : OPEN);
       knows_release = IS_STOPPING && old_end != OPEN && own_root == 0; slot++ }
  /* It remembers a release when it reads a later root that covers it. */
  :: d_step { knows_release && known_root == INITIAL_ROOT && COVERS_RELEASE(root) -> known_root = root }
  :: d_step { old_end == OPEN && !is_sealed && old_slots[slot] != SEGMENT ->
       old_slots[slot] = (old_slots[slot] == EMPTY || old_slots[slot] == SEAL -> SEAL : SEALED_SINGLE_COPY); is_sealed = true }
  :: d_step { old_end == OPEN && is_sealed && old_slots[slot] == SEALED_SINGLE_COPY -> slot++; is_sealed = false }
  /* S4: a seal below the trim position is false. */
  :: d_step { old_end == OPEN && is_sealed ->
       if
       :: end_slot[0] != OPEN -> old_end = end_slot[0]
       :: end_slot[0] == OPEN && trim_slot > slot -> slot = trim_slot; is_sealed = false
       :: else -> end_slot[0] = slot; old_end = slot
       fi }
  :: d_step { old_end != OPEN && (slot != 0 || is_sealed) -> slot = 0; is_sealed = false }
  :: d_step { old_end == OPEN && is_sealed && MUTATED(START_PRECEDES_PUBLISHED_END) -> old_end = slot }
  :: d_step { old_end == OPEN && release_slot == 1 && old_slots[1] == SEGMENT && MUTATED(START_PRECEDES_DURABLE_RELEASE) -> old_end = 2 }
  :: d_step { old_end == OPEN && PREVIOUS != 0 && MUTATED(CANDIDATE_SEALS_ONLY_LAST_STREAM) -> old_end = slot }

  /* The seal and the end of the first successor's stream, once its epoch has begun. */
  :: d_step { old_end != OPEN && !HAS_PREDECESSOR_END ->
       new_slots[PREVIOUS] = (new_slots[PREVIOUS] == SEGMENT -> SEGMENT : SEAL);
       previous_end = (new_slots[PREVIOUS] == SEGMENT) }
  :: d_step { PREVIOUS != 0 && previous_end != OPEN && end_slot[PREVIOUS] == OPEN -> end_slot[PREVIOUS] = previous_end }

  /* S19: a root has at most one claim. It has the end of the old epoch if that is known. */
  :: d_step { own_root == 0 && (PREVIOUS == 0 || old_end != OPEN) &&
         (root == known_root || (MUTATED(CANDIDATE_REPLACES_CLAIM) && (root & ~15) == known_root)) ->
       own_root = WITH_OLD_END(known_root, old_end) | (PREVIOUS == 0 -> self : self << 2); root = own_root; knows_release = false }
  /* S19: a delayed request for a claim omits the end of a known release, unless the checkpoint covers that release. */
  :: d_step { knows_release && PREVIOUS == 0 && root == known_root &&
         (!COVERS_RELEASE(known_root) || MUTATED(CLAIM_IGNORES_COVERED_RELEASE)) ->
       own_root = known_root | self; root = own_root; knows_release = false }
  :: d_step { own_root != 0 && !is_recorded && (MAY_RECORD(own_root) || MUTATED(RECORD_IGNORES_LINEAGE)) ->
       recorded_stream = self; has_recorded_checkpoint = false; is_recorded = true }
  :: d_step { own_root == 0 && MAY_RECORD(known_root) && MUTATED(RECORD_PRECEDES_CLAIM) -> recorded_stream = self }

  /* S20 */
  :: d_step { own_root != 0 && (is_recorded || MUTATED(START_PRECEDES_RECORD)) && old_end != OPEN &&
         (PREVIOUS == 0 || end_slot[PREVIOUS] != OPEN) && !is_written && new_slots[self] == EMPTY ->
       base_log[self] = OLD_LOG(old_end) | (previous_end == 1 -> COMMIT(PREVIOUS) : 0);
       new_slots[self] = SEGMENT; is_written = true }
  :: d_step { is_written && !is_acknowledged -> check_result((base_log[self] | COMMIT(self)), 0); is_acknowledged = true }

  /* The checkpoint of the first successor covers the old epoch. */
  :: d_step { is_recorded && PREVIOUS == 0 && old_end != OPEN && (own_root & NEW_CHECKPOINT) == 0 && root == own_root ->
       own_root = WITH_OLD_END(own_root, old_end) | NEW_CHECKPOINT; root = own_root }
  :: d_step { (own_root & NEW_CHECKPOINT) && PREVIOUS == 0 && recorded_stream == self && !has_recorded_checkpoint ->
       has_recorded_checkpoint = true }
  od
}

inline read_successor(successor) {
  atomic {
    has_segment = (new_slots[successor] == SEGMENT);
    assert(!has_segment || base_log[successor] == log);
    log = log | (has_segment -> COMMIT(successor) : 0)
  }
}

proctype Reader() {
  byte required_log, stream, known_root, slot, old_end, log;
  bool has_checkpoint, has_segment, skips_slots;
  required_log = observed_log;
read_root:
  atomic { stream = recorded_stream; has_checkpoint = has_recorded_checkpoint }
  atomic {
    if
    :: !DESCENDS(root, stream, has_checkpoint) -> assert(was_root_restored); goto finish
    :: else
    fi;
    stream = 0;
    has_checkpoint = false;
    known_root = root;
    old_end = OLD_END(root);
    /* S4: a root that is read after the trim position covers the slots below it. */
    slot = (root & NEW_CHECKPOINT -> old_end : (skips_slots -> slot : (root & OLD_CHECKPOINT) != 0));
    log = (root & NEW_CHECKPOINT -> OLD_LOG(old_end) : (root & OLD_CHECKPOINT -> OLD_LOG(1) : 0))
  }
  do
  :: old_end != OPEN && slot >= old_end -> break
  /* S10: below a published end, any copy is valid. */
  :: d_step { slot < old_end && (old_slots[slot] == SEGMENT || (old_end != OPEN && old_slots[slot] == SEALED_SINGLE_COPY)) ->
       log = log | (shard_slots & 1 << slot);
       old_end = (slot == release_slot && !COVERS_RELEASE(known_root) && !MUTATED(READER_IGNORES_RELEASE) -> slot + 1 : old_end);
       slot++ }
  :: slot < old_end && old_slots[slot] != SEGMENT && (old_end == OPEN || old_slots[slot] != SEALED_SINGLE_COPY) ->
     atomic {
       if
       :: trim_slot > slot ->
          slot = trim_slot;
          skips_slots = true;
          if
          :: !MUTATED(READER_SKIPS_UNDER_OLD_ROOT) -> goto read_root
          :: else
          fi
       :: trim_slot <= slot && end_slot[0] != OPEN && !MUTATED(READER_IGNORES_PUBLISHED_END) ->
          assert(old_end == OPEN);
          old_end = end_slot[0]
       /* The old epoch is open, so no successor has begun, whatever the root claims. */
       :: else -> assert(old_end == OPEN); goto check
       fi
     }
  od;
  if
  :: FIRST(known_root) != 0 -> read_successor(FIRST(known_root))
  :: else
  fi;
  atomic {
    if
    :: SECOND(known_root) != 0 && end_slot[FIRST(known_root)] != OPEN ->
       log = log | (end_slot[FIRST(known_root)] == 1 -> COMMIT(FIRST(known_root)) : 0)
    :: else -> goto check
    fi
  }
  read_successor(SECOND(known_root));
check:
  atomic { check_result(log, required_log) }
finish:
  atomic { required_log = 0; stream = 0; known_root = 0; slot = 0; old_end = 0; log = 0; has_checkpoint = false; has_segment = false; skips_slots = false }
}

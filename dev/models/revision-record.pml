/*
 * The root and the revision record of one shard, under rule S16 of docs/guarantees.md.
 *
 * Each candidate checks a root against the record, swaps it, records it, and may write and record one checkpoint. It can stop at
 * any step. The store gets an old copy of the root up to RESTORE_COUNT times. A reader checks the root once. Commits are implied:
 * a leader acknowledges them once its root is recorded, so none is lost while the recorded roots form one chain. Logs, a lost
 * record and liveness are not modelled.
 *
 * Configuration: -DCANDIDATE_COUNT=3 -DRESTORE_COUNT=1
 * Configuration: -DCANDIDATE_COUNT=2 -DRESTORE_COUNT=2
 */

#define MUTATED(name) (MUTATION == name)
mtype = {
  NO_MUTATION,
  RECORD_HOLDS_ONLY_REVISION, ANCESTOR_INCLUDES_ITS_WHOLE_EPOCH, ROOT_DROPS_UNRECORDED_ANCESTORS, READER_READS_ROOT_FIRST
};

/* Root 2c is the first of candidate c, and root 2c + 1 its checkpoint. Root 0 is the initial one. A root's index is its token. */
#define ROOT_COUNT (2 * CANDIDATE_COUNT + 2)
#define SUFFIX(root) ((root) / 2)
#define BIT(root) (1 << (root))
byte revision[ROOT_COUNT], epoch_number[ROOT_COUNT];

/* The set of roots in RootFooter.ancestors, and the lowest epoch number among them and the root itself. */
byte listed_ancestors[ROOT_COUNT], first_number[ROOT_COUNT];

byte stored_root, recorded_root;
byte written_roots = 1;

/* Only the assertions read these. A root's history is the set of all its ancestors and itself. */
byte history[ROOT_COUNT] = 1;
byte restore_count;

/* The last root of an epoch includes the epoch's earlier one. */
#define LISTS(root, other) \
  ((listed_ancestors[root] & (MUTATED(ANCESTOR_INCLUDES_ITS_WHOLE_EPOCH) -> 3 << (2 * SUFFIX(other)) : BIT(other) | BIT((other) | 1))) != 0)
#define INCLUDES(root, other) \
  ((SUFFIX(root) == SUFFIX(other) || MUTATED(RECORD_HOLDS_ONLY_REVISION)) && revision[root] >= revision[other])
#define DESCENDS(root, other) \
  (INCLUDES(root, other) || LISTS(root, other) || (epoch_number[other] < first_number[root] && revision[other] < revision[root]))

/* The compare-and-swap of the record, after any number of failed ones. A leader that cannot record its root stops. */
inline record_root(root) {
  atomic {
    if
    :: INCLUDES(recorded_root, root) -> assert(history[recorded_root] & BIT(root))
    :: !INCLUDES(recorded_root, root) && DESCENDS(root, recorded_root) ->
       assert(history[root] & BIT(recorded_root));
       recorded_root = root
    :: else -> goto end
    fi
  }
}

proctype Candidate(byte self) {
  byte record, parent, index;
  record = recorded_root;
  /* A standby knows any root that its leader has sent. */
  atomic {
    select (parent : 0 .. ROOT_COUNT - 1);
    if
    :: (written_roots & BIT(parent)) && DESCENDS(parent, record)
    :: else -> goto end
    fi
  }
  atomic {
    if
    :: stored_root == parent
    :: else -> goto end
    fi;
    revision[self] = revision[parent] + 1;
    epoch_number[self] = epoch_number[parent] + 1;
    first_number[self] = epoch_number[self];
    history[self] = history[parent] | BIT(self);
    for (index : 0 .. ROOT_COUNT - 1) {
      if
      :: ((listed_ancestors[parent] | BIT(parent)) & BIT(index)) &&
           epoch_number[index] >= epoch_number[(MUTATED(ROOT_DROPS_UNRECORDED_ANCESTORS) -> parent : record)] ->
         listed_ancestors[self] = listed_ancestors[self] | BIT(index);
         first_number[self] = (epoch_number[index] < first_number[self] -> epoch_number[index] : first_number[self])
      :: else
      fi
    }
    stored_root = self;
    written_roots = written_roots | BIT(self);
    record = 0;
    parent = 0
  }
  /* A checkpoint does not wait for the record. */
  if
  :: record_root(self)
  :: skip
  fi;
  atomic {
    if
    :: stored_root == self
    :: else -> goto end
    fi;
    revision[self + 1] = revision[self] + 1;
    epoch_number[self + 1] = epoch_number[self];
    first_number[self + 1] = first_number[self];
    listed_ancestors[self + 1] = listed_ancestors[self];
    history[self + 1] = history[self] | BIT(self + 1);
    stored_root = self + 1;
    written_roots = written_roots | BIT(self + 1)
  }
  record_root(self + 1);
end:
  skip
}

active proctype Reader() {
  byte record, root;
  root = (MUTATED(READER_READS_ROOT_FIRST) -> stored_root : 0);
  record = recorded_root;
  atomic {
    root = (MUTATED(READER_READS_ROOT_FIRST) -> root : stored_root);
    assert((DESCENDS(root, record) -> history[root] & BIT(record) : restore_count > 0));
    record = 0;
    root = 0
  }
}

active proctype Store() {
  byte index;
  atomic {
    for (index : 1 .. CANDIDATE_COUNT) {
      run Candidate(2 * index)
    }
    index = 0
  }
end:
  do
  :: atomic {
       restore_count < RESTORE_COUNT ->
       select (index : 0 .. ROOT_COUNT - 1);
       if
       :: written_roots & BIT(index) -> stored_root = index; restore_count++
       :: else
       fi;
       index = 0
     }
  od
}

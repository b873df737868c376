/*
 * A quorum read of one object (internal/core/routing/quorum_read.go). README.md describes the abstractions.
 *
 * Each WEAKEN_ macro removes one rule, and must make the assertion fail. A set of replicas is a bit mask.
 */

#define REPLICA_COUNT 5
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 3
#endif
#define INITIAL_VOTERS 7
#define MIN_VOTER_COUNT 3

#define MASK(index) (1 << (index))
#define HAS(set, index) (((set) & MASK(index)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set, configuration) (2 * COUNT((set) & (configuration)) > COUNT(configuration))
#define FOR_EACH_REPLICA for (eachReplica : 0 .. REPLICA_COUNT - 1)

/* Entry i leaves the configuration voters[i]. If that equals voters[i - 1], the entry changes the object instead. */
byte voters[ENTRY_COUNT + 1];
byte lastIndex, commitIndex, lastConfigurationIndex;
byte leaderApplied; /* The leader commits with the configuration that it has applied. */
byte acknowledged[REPLICA_COUNT]; /* The last entry for whose commit each replica counted. Its log may be longer. */

/* The read. */
bool hasBegun;
byte requiredIndex; /* The last change of the object that was committed when the read began. */
byte reporters, newestApplied;
byte lastConflicts[REPLICA_COUNT];

hidden byte eachReplica, eachIndex, counted, readIsLatest;

#define CHANGES_OBJECT(index) (voters[index] == voters[index - 1])

#if defined(WEAKEN_APPLIED_STATE_SUFFICES)
#define IS_CONFLICT(index) (!CHANGES_OBJECT(index))
#elif defined(WEAKEN_CONFIGURATION_IS_NO_CONFLICT)
#define IS_CONFLICT(index) CHANGES_OBJECT(index)
#else
#define IS_CONFLICT(index) true
#endif

#if defined(WEAKEN_CALLER_CHOOSES_VOTERS)
#define IS_CONFIRMED(set) IS_MAJORITY(set, INITIAL_VOTERS)
#elif defined(WEAKEN_ANY_REPLICA_COUNTS)
#define IS_CONFIRMED(set) (2 * COUNT(set) > COUNT(voters[newestApplied]))
#elif defined(WEAKEN_MINORITY_CONFIRMS)
#define IS_CONFIRMED(set) (COUNT((set) & voters[newestApplied]) >= COUNT(voters[newestApplied]) / 2)
#else
#define IS_CONFIRMED(set) IS_MAJORITY(set, voters[newestApplied])
#endif

#ifdef WEAKEN_ROLLED_BACK_REPLICA_REPORTS
#define MIN_LOG_LENGTH(id) (id == 0 -> 0 : acknowledged[id])
#else
#define MIN_LOG_LENGTH(id) acknowledged[id]
#endif

#ifdef WEAKEN_ROUND_PRECEDES_READ
#define CAN_ASK true
#else
#define CAN_ASK hasBegun
#endif

/* The entry adds or removes replica id, or changes the object if id is REPLICA_COUNT. */
inline appendEntry(id) {
  if
  :: id == REPLICA_COUNT -> lastIndex++; voters[lastIndex] = voters[lastIndex - 1]
  :: id < REPLICA_COUNT && leaderApplied >= lastConfigurationIndex && COUNT(voters[lastIndex] ^ MASK(id)) >= MIN_VOTER_COUNT ->
    lastIndex++;
    voters[lastIndex] = voters[lastIndex - 1] ^ MASK(id);
    lastConfigurationIndex = lastIndex
  :: else
  fi
}

inline commitEntry(replicas) {
  if
  :: IS_MAJORITY(replicas, voters[leaderApplied]) && COUNT(replicas) == COUNT(voters[leaderApplied]) / 2 + 1 ->
    commitIndex++;
    FOR_EACH_REPLICA { acknowledged[eachReplica] = (HAS(replicas, eachReplica) -> commitIndex : acknowledged[eachReplica]) }
  :: else
  fi;
  skip
}

inline beginRead() {
  for (eachIndex : 1 .. commitIndex) { requiredIndex = (CHANGES_OBJECT(eachIndex) -> eachIndex : requiredIndex) };
  hasBegun = true
}

inline reportState(id, logLength, applied) {
  reporters = reporters | MASK(id);
  newestApplied = (applied > newestApplied -> applied : newestApplied);
  for (eachIndex : applied + 1 .. logLength) { lastConflicts[id] = (IS_CONFLICT(eachIndex) -> eachIndex : lastConflicts[id]) };
  counted = 0;
  FOR_EACH_REPLICA {
    if
    :: HAS(reporters, eachReplica) && lastConflicts[eachReplica] <= newestApplied -> counted = counted | MASK(eachReplica); lastConflicts[eachReplica] = 0
    :: else
    fi
  };
  readIsLatest = !IS_CONFIRMED(counted) || newestApplied >= requiredIndex;
  assert(readIsLatest)
}

/* The skip gives the loop that implements select an exit outside any following d_step. */
#define CHOOSE(variable, first, last) select (variable : first .. last); skip

active proctype system() {
  byte id, replicas, logLength, applied;

  voters[0] = INITIAL_VOTERS;
  do
  :: hasBegun && newestApplied >= requiredIndex -> break /* No later step can make the answer stale. */
  :: else -> atomic {
    /* An entry that commits after the read has begun can only add conflicts, or make the answer newer. */
    if
    :: !hasBegun && lastIndex < ENTRY_COUNT -> CHOOSE(id, 0, REPLICA_COUNT); d_step { appendEntry(id) }
    :: !hasBegun && commitIndex < lastIndex -> CHOOSE(replicas, 1, MASK(REPLICA_COUNT) - 1); d_step { commitEntry(replicas) }
    :: !hasBegun && leaderApplied < commitIndex -> leaderApplied++
    :: !hasBegun -> d_step { beginRead() }
    :: CAN_ASK ->
      CHOOSE(id, 0, REPLICA_COUNT - 1);
      if
      :: !HAS(reporters, id) -> /* It has applied any part of what it has and what is committed. */
        CHOOSE(logLength, MIN_LOG_LENGTH(id), lastIndex);
        CHOOSE(applied, 0, (logLength < commitIndex -> logLength : commitIndex));
        d_step { reportState(id, logLength, applied) }
      :: else
      fi
    fi;
    d_step { id = 0; replicas = 0; logLength = 0; applied = 0 }
  }
  od
}

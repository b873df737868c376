/*
 * The custody protocol of one witness group. README.md describes the abstractions.
 *
 * Each WEAKEN_ macro removes one rule, and must make an assertion fail.
 * A set of objects is a bit mask. Transfer IDs start at 1, and 0 means none.
 */

#ifndef PEER_COUNT
#define PEER_COUNT 2
#endif
#ifndef TRANSFER_COUNT
#define TRANSFER_COUNT 4
#endif
#define OBJECT_COUNT 2
#define ALL_OBJECTS 3
#define STORE_REQUEST_COUNT 2
#define DELETED_OBJECT 0
#define DAMAGED_OBJECT 0
#ifndef DAMAGE_COUNT
#define DAMAGE_COUNT 0 /* The number of copies that disks may corrupt. */
#endif

#ifndef ALLOWS_REBUILDS
#define ALLOWS_REBUILDS 0
#endif
#define REBUILT_OBJECT 0

#define MASK(index) (1 << (index))
#define HAS(set, index) (((set) & MASK(index)) != 0)
#define FOR_EACH_OBJECT for (eachObject : 0 .. OBJECT_COUNT - 1)
#define FOR_EACH_TRANSFER for (eachTransfer : 1 .. TRANSFER_COUNT)

/* The progress of a receiver with one stream. It is lost in a crash. */
#define IDLE 0
#define BYTES_WRITTEN 1
#define BYTES_SYNCED 2
#define KEYS_WRITTEN 3

typedef Transfer {
  /* The ledger. */
  unsigned receiver : 2;
  unsigned request : 2;  /* The ID of a store request, or 0 for a handoff. */
  unsigned prepared : 2; /* The objects that the sender streams. */
  unsigned pending : 2;  /* The objects that may still commit. */
  unsigned replaced : 3; /* Of a rebuild: the copy that was current when it was prepared. Otherwise 0. */

  /* The receiver's memory and disk. */
  unsigned stage : 2;
  unsigned verified : 2;
  unsigned durableBytes : 2;
  unsigned durableKeys : 2;
  unsigned isCorrupt : 1;        /* Of the copy of DAMAGED_OBJECT. */
  unsigned hasCorruptSource : 1; /* Of the copy that the sender streams. */

  /* The network. A message stays deliverable forever, so it may be lost, delayed or duplicated. */
  unsigned sentCommits : 4;  /* A set of sets of verified objects. */
  unsigned sentObsolete : 2; /* The objects with CopyStatusObsolete in any committed state so far. */

  byte contents[OBJECT_COUNT] /* The version that the copy's bytes belong to. */
}

Transfer transfers[TRANSFER_COUNT + 1];
byte lastTransfer;
byte current[OBJECT_COUNT]; /* The transfer that created the current copy. */
byte committedStores;       /* The store requests with a recorded outcome. */
bool hasDeleteOutcome;
byte reportedTransfer; /* The record of DAMAGED_OBJECT shows damage while this is its current transfer. */
byte damageCount;

/* The steps of different streams commute, so the model interleaves only one at a time with everything else. */
byte streamedTransfer;

/* What clients were told. The protocol does not read these. */
byte latestVersion[OBJECT_COUNT]; /* 0 after a delete. */
byte highestVersion[OBJECT_COUNT];
byte returnedTransfer; /* An intact copy of the damaged record's version, whose holder started after the report. */

/* Loop indexes, and the properties, which are variables so that a violation prints its name. */
hidden byte eachObject, eachTransfer, sourceTransfer, committedObjects;
hidden byte currentCopyIsDurable, currentCopyIsLatest, keyHasBytes, readIsLatest;
hidden byte spareCopyIsWipeable, versionIncreases, requestAppliesOnce, lastIntactCopyIsKept, newCopyIsIntact;
hidden byte rebuildReplacesItsCopy, hasPendingHandoff;

#define VERSION(object) transfers[current[object]].contents[object]
#define IS_DAMAGED (reportedTransfer != 0 && reportedTransfer == current[DAMAGED_OBJECT])
#define HAS_INTACT_COPY(id) (HAS(transfers[id].durableKeys, DAMAGED_OBJECT) && !transfers[id].isCorrupt)
#define HAS_RECORDED_VERSION(id) (transfers[id].contents[DAMAGED_OBJECT] == VERSION(DAMAGED_OBJECT))

#ifdef WEAKEN_RESCUE_ANY_VERSION
#define IS_SPARE(id, object) (object == DAMAGED_OBJECT && IS_DAMAGED)
#else
#define IS_SPARE(id, object) (object == DAMAGED_OBJECT && IS_DAMAGED && HAS_RECORDED_VERSION(id))
#endif

/* Ledger: internal/core/ledger. */

/* CheckCopy. The result accumulates, because a holder may act on a reply from any earlier state. */
inline sendCopyStatuses() {
  FOR_EACH_TRANSFER {
    FOR_EACH_OBJECT {
      if
#ifndef WEAKEN_UNKNOWN_IS_PROOF
      :: eachTransfer > lastTransfer
#endif
      :: current[eachObject] == eachTransfer
#ifndef WEAKEN_WIPE_SPARE
      :: IS_SPARE(eachTransfer, eachObject)
#endif
#ifndef WEAKEN_WIPE_PENDING
      :: HAS(transfers[eachTransfer].pending, eachObject) || transfers[eachTransfer].pending != 0 && transfers[eachTransfer].request != 0
#endif
      :: else -> transfers[eachTransfer].sentObsolete = transfers[eachTransfer].sentObsolete | MASK(eachObject)
      fi
    }
  }
}

inline cancelObjectIf(condition, object) {
  FOR_EACH_TRANSFER {
    if
    :: condition -> transfers[eachTransfer].pending = transfers[eachTransfer].pending & ~MASK(object)
    :: else
    fi
  }
}

/* A rebuild is a transfer without a sender. Whatever cancels a handoff of its object cancels it too. */
inline cancelHandoff(object, cancelsRebuild) {
  cancelObjectIf(transfers[eachTransfer].request == 0 && (cancelsRebuild || transfers[eachTransfer].replaced == 0), object)
}

#ifdef WEAKEN_HANDOFF_KEEPS_REBUILD
#define HANDOFF_CANCELS_REBUILD false
#else
#define HANDOFF_CANCELS_REBUILD true
#endif
#ifdef WEAKEN_STORE_KEEPS_REBUILD
#define STORE_CANCELS_REBUILD false
#else
#define STORE_CANCELS_REBUILD true
#endif
#ifdef WEAKEN_DELETE_KEEPS_REBUILD
#define DELETE_CANCELS_REBUILD false
#else
#define DELETE_CANCELS_REBUILD true
#endif

inline addToNewTransfer(object, version) {
  transfers[lastTransfer].prepared = transfers[lastTransfer].prepared | MASK(object);
  transfers[lastTransfer].pending = transfers[lastTransfer].prepared;
  transfers[lastTransfer].contents[object] = version
}

#ifdef WEAKEN_PREPARE_FROM_FORMER_HOLDER
#define CAN_HAND_OFF(object, source) HAS(transfers[source].durableKeys, object)
#else
#define CAN_HAND_OFF(object, source) (source != 0 && (current[object] == source || IS_SPARE(source, object) && HAS(transfers[source].durableKeys, object)))
#endif

/* The batch has object 0 from source0 and object 1 from source1. Either may be 0. */
inline prepareHandoff(source0, source1, peer) {
  lastTransfer++;
  transfers[lastTransfer].receiver = peer;
  transfers[lastTransfer].hasCorruptSource = transfers[source0].isCorrupt;
  FOR_EACH_OBJECT {
    sourceTransfer = (eachObject == 0 -> source0 : source1);
    if
    :: sourceTransfer != 0 -> cancelHandoff(eachObject, HANDOFF_CANCELS_REBUILD); addToNewTransfer(eachObject, transfers[sourceTransfer].contents[eachObject])
    :: else
    fi
  }
}

#ifdef WEAKEN_REBUILD_WITHOUT_RECORD
#define HAS_REBUILT_RECORD true
#else
#define HAS_REBUILT_RECORD (current[REBUILT_OBJECT] != 0)
#endif
#if defined(WEAKEN_REBUILD_STRIPED_VERSION) || defined(WEAKEN_REBUILD_WITHOUT_RECORD)
#define REBUILT_VERSION 1
#else
#define REBUILT_VERSION VERSION(REBUILT_OBJECT)
#endif

/* The leader may suspect any holder at any time, and the sources may decode to other bytes than the record's digest names. */
inline prepareRebuild(peer, decodesWrongly) {
  hasPendingHandoff = false;
#ifndef WEAKEN_REBUILD_BESIDE_HANDOFF
  FOR_EACH_TRANSFER {
    hasPendingHandoff = hasPendingHandoff || transfers[eachTransfer].request == 0 && HAS(transfers[eachTransfer].pending, REBUILT_OBJECT)
  };
#endif
  if
  :: !hasPendingHandoff ->
    lastTransfer++;
    transfers[lastTransfer].receiver = peer;
    transfers[lastTransfer].replaced = current[REBUILT_OBJECT];
    transfers[lastTransfer].hasCorruptSource = decodesWrongly;
    addToNewTransfer(REBUILT_OBJECT, REBUILT_VERSION)
  :: else
  fi
}

inline prepareStore(requestID, objects, peer) {
#ifndef WEAKEN_RETRY_KEEPS_EARLIER_ATTEMPT
  FOR_EACH_OBJECT { cancelObjectIf(transfers[eachTransfer].request == requestID, eachObject) };
#endif
  lastTransfer++;
  transfers[lastTransfer].receiver = peer;
  transfers[lastTransfer].request = requestID;
  FOR_EACH_OBJECT {
    if
    :: HAS(objects, eachObject) -> addToNewTransfer(eachObject, lastTransfer)
    :: else
    fi
  }
}

inline commitStoreItem(id) {
  if
#ifndef WEAKEN_OLDER_STORE_COMMITS
  :: VERSION(eachObject) > id
#endif
  :: else ->
#ifndef WEAKEN_STORE_KEEPS_HANDOFF
    cancelHandoff(eachObject, STORE_CANCELS_REBUILD);
#endif
    current[eachObject] = id;
    versionIncreases = id > highestVersion[eachObject];
    assert(versionIncreases);
    latestVersion[eachObject] = id;
    highestVersion[eachObject] = id
  fi
}

inline commitTransfer(id, objects) {
#ifdef WEAKEN_COMMIT_WHEN_NOT_PENDING
  committedObjects = objects;
#elif defined(WEAKEN_COMMIT_UNVERIFIED_OBJECTS)
  committedObjects = transfers[id].pending;
#else
  committedObjects = transfers[id].pending & objects;
#endif
  if
  :: transfers[id].pending != 0 && transfers[id].request != 0 ->
    requestAppliesOnce = !HAS(committedStores, transfers[id].request);
    assert(requestAppliesOnce);
    committedStores = committedStores | MASK(transfers[id].request)
  :: else
  fi;
  rebuildReplacesItsCopy = committedObjects == 0 || transfers[id].replaced == 0 || transfers[id].replaced == current[REBUILT_OBJECT];
  assert(rebuildReplacesItsCopy);
  transfers[id].pending = 0;
  FOR_EACH_OBJECT {
    if
    :: HAS(committedObjects, eachObject) && transfers[id].request == 0 -> current[eachObject] = id
    :: HAS(committedObjects, eachObject) && transfers[id].request != 0 -> commitStoreItem(id)
    :: else
    fi
  }
}

inline deleteObject() {
  requestAppliesOnce = !hasDeleteOutcome;
  assert(requestAppliesOnce);
  hasDeleteOutcome = true;
#ifndef WEAKEN_DELETE_KEEPS_HANDOFF
  cancelHandoff(DELETED_OBJECT, DELETE_CANCELS_REBUILD);
#endif
#ifndef WEAKEN_DELETE_KEEPS_OLDER_STORES
  cancelObjectIf(transfers[eachTransfer].request != 0 && eachTransfer <= VERSION(DELETED_OBJECT), DELETED_OBJECT);
#endif
  current[DELETED_OBJECT] = 0;
  latestVersion[DELETED_OBJECT] = 0
}

/* Holder: internal/core/holder and internal/storage/blobstore. */

inline sendCommit(id) { transfers[id].sentCommits = transfers[id].sentCommits | MASK(transfers[id].verified) }

inline endStream(id) {
  transfers[id].stage = IDLE;
  transfers[id].verified = 0;
  transfers[id].durableBytes = transfers[id].durableBytes & transfers[id].durableKeys;
  streamedTransfer = (streamedTransfer == id -> 0 : streamedTransfer)
}

/* Each step of a receiver after the bytes have arrived. */
inline advanceStream(id) {
  if
  :: transfers[id].stage == BYTES_WRITTEN ->
#ifndef WEAKEN_KEYS_BEFORE_BYTES
    transfers[id].durableBytes = transfers[id].verified;
#endif
    transfers[id].stage = BYTES_SYNCED
  :: transfers[id].stage == BYTES_SYNCED ->
#ifdef WEAKEN_COMMIT_BEFORE_FSYNC
    sendCommit(id);
#endif
    transfers[id].stage = KEYS_WRITTEN
  :: transfers[id].stage == KEYS_WRITTEN ->
    transfers[id].durableBytes = transfers[id].verified;
    transfers[id].durableKeys = transfers[id].verified;
    sendCommit(id);
    endStream(id)
  fi
}

inline wipeCopies(id, objects) {
  transfers[id].durableBytes = transfers[id].durableBytes & ~(transfers[id].durableKeys & objects);
  transfers[id].durableKeys = transfers[id].durableKeys & ~(objects);
  transfers[id].isCorrupt = transfers[id].isCorrupt && HAS(transfers[id].durableKeys, DAMAGED_OBJECT)
}

inline beginStream(id, objects) {
  wipeCopies(id, ALL_OBJECTS); /* There are none, unless a finished copy may be replaced. */
  transfers[id].verified = objects;
  transfers[id].stage = BYTES_WRITTEN;
  streamedTransfer = id
}

inline wipeObsoleteCopies(id, objects) {
#if defined(WEAKEN_WIPE_BY_OBJECT_ID)
  FOR_EACH_TRANSFER {
    if
    :: transfers[eachTransfer].receiver == transfers[id].receiver -> wipeCopies(eachTransfer, objects)
    :: else
    fi
  }
#elif defined(WEAKEN_WIPE_WHOLE_BATCH)
  wipeCopies(id, ALL_OBJECTS)
#else
  wipeCopies(id, objects)
#endif
}

/* The unsynchronized keys of the objects in survivors happen to reach the disk. */
inline crashReceiver(id, survivors) {
  if
  :: transfers[id].stage == KEYS_WRITTEN -> transfers[id].durableKeys = transfers[id].verified & survivors
  :: else
  fi;
  endStream(id)
}

#ifdef WEAKEN_READ_WITHOUT_CONFIRMATION
#define CAN_SERVE(id, object) (HAS(transfers[id].durableKeys, object) && !HAS(transfers[id].pending, object))
#else
#define CAN_SERVE(id, object) (HAS(transfers[id].durableKeys, object) && current[object] == id)
#endif

/* Properties, checked after every step. */

inline checkProperties() {
  lastIntactCopyIsKept = !IS_DAMAGED || returnedTransfer == 0 || HAS(transfers[returnedTransfer].durableKeys, DAMAGED_OBJECT);
  assert(lastIntactCopyIsKept);
  newCopyIsIntact = !transfers[current[DAMAGED_OBJECT]].hasCorruptSource;
  assert(newCopyIsIntact);
  FOR_EACH_OBJECT {
    currentCopyIsLatest = VERSION(eachObject) == latestVersion[eachObject];
    assert(currentCopyIsLatest);
    currentCopyIsDurable = current[eachObject] == 0 || HAS(transfers[current[eachObject]].durableKeys & transfers[current[eachObject]].durableBytes, eachObject);
    assert(currentCopyIsDurable);
    FOR_EACH_TRANSFER {
      keyHasBytes = !HAS(transfers[eachTransfer].durableKeys, eachObject) || HAS(transfers[eachTransfer].durableBytes, eachObject);
      assert(keyHasBytes);
      readIsLatest = !CAN_SERVE(eachTransfer, eachObject) || transfers[eachTransfer].contents[eachObject] == latestVersion[eachObject];
      assert(readIsLatest);
      spareCopyIsWipeable = !HAS(transfers[eachTransfer].durableKeys, eachObject) || current[eachObject] == eachTransfer ||
        transfers[eachTransfer].pending != 0 || HAS(transfers[eachTransfer].sentObsolete, eachObject) || IS_SPARE(eachTransfer, eachObject);
      assert(spareCopyIsWipeable)
    }
  }
}

/* Forgets what can have no further effect, so that equivalent states are stored once. */
inline discardDeadState() {
  if
  :: !IS_DAMAGED -> reportedTransfer = 0; returnedTransfer = 0
  :: else
  fi;
#ifndef WEAKEN_COMMIT_WHEN_NOT_PENDING
  FOR_EACH_TRANSFER {
    if
    :: transfers[eachTransfer].pending == 0 ->
      transfers[eachTransfer].sentCommits = 0;
      transfers[eachTransfer].request = 0;
      transfers[eachTransfer].replaced = 0;
      /* A late stream is explored only if it could meet a current copy. */
      if
      :: current[0] != eachTransfer && current[1] != eachTransfer -> transfers[eachTransfer].prepared = 0
      :: else
      fi
    :: else
    fi;
    FOR_EACH_OBJECT {
      if
      :: !HAS(transfers[eachTransfer].prepared | transfers[eachTransfer].verified | transfers[eachTransfer].durableKeys, eachObject) -> transfers[eachTransfer].contents[eachObject] = 0
      :: else
      fi
    }
  };
#endif
  skip
}

inline chooseObjects() {
  if
  :: objects = 1
  :: objects = 2
  :: objects = ALL_OBJECTS
  fi
}

/* The skip gives the loop that implements select an exit outside any following d_step. */
#define CHOOSE(variable, first, last) select (variable : first .. last); skip

/* Runs the action if the chosen parameters permit it. Otherwise the step changes nothing. */
#define STEP(guard, action) d_step { if :: guard -> action; isChanged = true :: else fi }

#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define SENDER (id != 0 -> transfers[id].receiver : transfers[other].receiver)

#ifdef WEAKEN_REPLACE_FINISHED_COPY
#define ACCEPTS_STREAM(id) (streamedTransfer == 0)
#else
#define ACCEPTS_STREAM(id) (streamedTransfer == 0 && transfers[id].durableKeys == 0)
#endif

#ifdef WEAKEN_RESCUE_WITHOUT_DIGEST
#define MATCHES_DIGESTS(id, objects) true
#elif defined(WEAKEN_REBUILD_WITHOUT_DIGEST)
#define MATCHES_DIGESTS(id, objects) (transfers[id].replaced != 0 || !transfers[id].hasCorruptSource || !HAS(objects, DAMAGED_OBJECT))
#else
#define MATCHES_DIGESTS(id, objects) (!transfers[id].hasCorruptSource || !HAS(objects, DAMAGED_OBJECT))
#endif

#ifdef WEAKEN_STORE_WITHOUT_REQUEST_ID
#define IS_NEW_STORE(request) true
#else
#define IS_NEW_STORE(request) !HAS(committedStores, request)
#endif

#ifdef WEAKEN_DELETE_WITHOUT_REQUEST_ID
#define IS_NEW_DELETE true
#else
#define IS_NEW_DELETE !hasDeleteOutcome
#endif

/* Transfer 1 has stored both objects on peer 0. */
inline initializeState() {
  lastTransfer = 1;
  transfers[1].prepared = ALL_OBJECTS;
  transfers[1].durableBytes = ALL_OBJECTS;
  transfers[1].durableKeys = ALL_OBJECTS;
  FOR_EACH_OBJECT { transfers[1].contents[eachObject] = 1; current[eachObject] = 1; latestVersion[eachObject] = 1; highestVersion[eachObject] = 1 };
  sendCopyStatuses()
}

inline chooseTransferStep() {
  CHOOSE(id, 1, lastTransfer);
  if
  :: id > 1 && ACCEPTS_STREAM(id) -> /* A stream arrives, and some of its objects match their digests. */
    chooseObjects();
    STEP(IS_SUBSET(objects, transfers[id].prepared) && MATCHES_DIGESTS(id, objects), beginStream(id, objects))
  :: id == streamedTransfer -> STEP(true, advanceStream(id))
  :: id == streamedTransfer -> /* The receiver crashes and restarts, or its stream or disk fails. */
    CHOOSE(objects, 0, ALL_OBJECTS);
    STEP(objects == 0 || transfers[id].stage == KEYS_WRITTEN, crashReceiver(id, objects))
  :: transfers[id].sentCommits != 0 ->
    chooseObjects();
    STEP(HAS(transfers[id].sentCommits, objects), commitTransfer(id, objects))
  :: transfers[id].pending != 0 -> STEP(true, transfers[id].pending = 0) /* Abort */
  :: (transfers[id].sentObsolete & transfers[id].durableKeys) != 0 -> /* A copy status arrives. */
    chooseObjects();
    STEP(IS_SUBSET(objects, transfers[id].sentObsolete & transfers[id].durableKeys), wipeObsoleteCopies(id, objects))
  :: damageCount < DAMAGE_COUNT && HAS_INTACT_COPY(id) -> STEP(true, transfers[id].isCorrupt = 1; damageCount++)
  :: id == current[DAMAGED_OBJECT] && transfers[id].isCorrupt -> STEP(true, reportedTransfer = id) /* ReportDamage */
  :: IS_DAMAGED && HAS_INTACT_COPY(id) && HAS_RECORDED_VERSION(id) -> /* The holder starts, so no earlier reply can reach it. */
    STEP(true, transfers[id].sentObsolete = 0; returnedTransfer = id)
#ifdef WEAKEN_RESCUE_WITHOUT_TRANSFER
  :: STEP(IS_SPARE(id, DAMAGED_OBJECT) && HAS_INTACT_COPY(id), current[DAMAGED_OBJECT] = id)
#endif
#ifdef WEAKEN_DISCARD_AT_STARTUP
  :: STEP(true, wipeCopies(id, transfers[id].pending))
#endif
#ifdef WEAKEN_WIPE_ON_TIMEOUT
  :: STEP(transfers[id].request == 0 && HAS(transfers[id].pending, 0), wipeCopies(current[0], MASK(0)))
#endif
  :: else
  fi
}

active proctype system() {
  byte id, other, objects, peer;
  bool isChanged;

  d_step { initializeState(); skip };
  do
  :: atomic {
    if
    :: lastTransfer < TRANSFER_COUNT -> /* PrepareHandoff, of copies from one or two batches on one peer. */
      CHOOSE(id, 0, lastTransfer); CHOOSE(other, 0, lastTransfer); CHOOSE(peer, 0, PEER_COUNT - 1);
      STEP(id + other != 0 && peer != SENDER && (id == 0 || CAN_HAND_OFF(0, id)) &&
        (other == 0 || CAN_HAND_OFF(1, other) && transfers[other].receiver == SENDER),
        prepareHandoff(id, other, peer))
    :: lastTransfer < TRANSFER_COUNT -> /* PrepareStore. Request 1 stores both objects, and request 2 only object 0. */
      CHOOSE(id, 1, STORE_REQUEST_COUNT); CHOOSE(peer, 0, PEER_COUNT - 1);
      STEP(IS_NEW_STORE(id), prepareStore(id, (id == 1 -> ALL_OBJECTS : 1), peer))
    :: ALLOWS_REBUILDS && lastTransfer < TRANSFER_COUNT && HAS_REBUILT_RECORD ->
      CHOOSE(other, 0, 1); CHOOSE(peer, 0, PEER_COUNT - 1);
      STEP(true, prepareRebuild(peer, other))
    :: IS_NEW_DELETE && current[DELETED_OBJECT] != 0 -> STEP(true, deleteObject())
    :: true -> chooseTransferStep()
    fi;
    d_step {
      if
      :: isChanged -> sendCopyStatuses(); checkProperties(); discardDeadState()
      :: else
      fi;
      id = 0; other = 0; objects = 0; peer = 0; isChanged = false
    }
  }
  od
}

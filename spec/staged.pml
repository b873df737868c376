/*
 * The staged commit: a store stays pending until a stripe protects it. README.md describes the abstractions.
 *
 * Each WEAKEN_ macro removes one rule, and must make an assertion fail.
 * A set of peers or versions is a bit mask. A version is the ID of its store's transfer, and 0 means none.
 */

#define PEER_COUNT 4
#define NAME_COUNT 2
#define REQUEST_COUNT 2
#define LAST_VERSION 4 /* Version 1 is the protected initial version of name 0. */
#define COLUMN_COUNT 2
#define ROW_COUNT 3

#define MASK(index) (1 << (index))
#define HAS(set, index) (((set) & MASK(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FOR_EACH_VERSION for (eachVersion : 1 .. LAST_VERSION)

#define ENDED 0
#define PREPARED 1
#define STAGED 2
#define PROPOSED 3 /* Staged, and protected when a leader proposed the Commit. Only a weakened variant has this phase. */
#define VISIBLE 4

typedef Version {
  /* The ledger. */
  unsigned phase : 3;
  unsigned name : 1;
  unsigned request : 2;
  unsigned holder : 2;
  unsigned isRepeatable : 1;
  unsigned stripe : 3; /* The stripe that has its key, or 0. */

  /* What its client was told. The protocol does not read these. */
  unsigned isAcknowledged : 1;
  unsigned followsReport : 1 /* The ledger knew of the destroyed peer when it made that claim. */
}

/* A stripe has the index of the version for which it was planned. */
typedef Stripe {
  unsigned isEncoded : 1;
  unsigned encoder : 2;
  unsigned rowHolders : 4 /* Each has one row. The other rows are on the encoder. */
}

Version versions[LAST_VERSION + 1];
Stripe stripes[LAST_VERSION + 1];
byte lastVersion;
byte current[NAME_COUNT];
byte committedRequests;
byte destroyedPeers, missingPeers; /* The ledger knows only the latter. */
byte acknowledged[NAME_COUNT];     /* The last acknowledged version, or 0 after a delete. */
/* The versions whose copies a recovery wipes, if its source replica has any committed state so far. */
byte obsoleteInRecovery;

/* Loop indexes, results, and the properties, which are variables so that a violation prints its name. */
hidden byte eachVersion, eachPeer, eachMember, eachName, shardCount, isProtected, isSafe, previous, stripeIndex;
hidden byte acknowledgedVersionSurvivesOnePeer, previousVersionEndsWithProtectedSuccessor;
hidden byte endedVersionHasNoKey, recoveryKeepsAcknowledgedVersion;

#define IS_PENDING(version) (versions[version].phase != ENDED && versions[version].phase != VISIBLE)
#define IS_STAGED(version) (versions[version].phase == STAGED || versions[version].phase == PROPOSED)
#define STRIPE(version) stripes[versions[version].stripe]
#define ROWS_WITHOUT(version, peers) (STRIPE(version).isEncoded * (COUNT(STRIPE(version).rowHolders & ~(peers)) + \
  (HAS(peers, STRIPE(version).encoder) -> 0 : ROW_COUNT - COUNT(STRIPE(version).rowHolders))))

/* The shards of the version's stripe that are not on peers. A member counts only while the ledger has its key. */
inline countShards(version, peers, countsMembers) {
  shardCount = ROWS_WITHOUT(version, peers);
  for (eachMember : 1 .. LAST_VERSION) {
    shardCount = shardCount + (countsMembers && STRIPE(version).isEncoded && versions[eachMember].stripe == versions[version].stripe &&
      !HAS(peers, versions[eachMember].holder))
  }
}

/* What is true: isSafe tells whether the version is readable without peers and any one further peer of candidates. */
inline checkSurvival(version, peers, candidates) {
  isSafe = true;
  for (eachPeer : 0 .. PEER_COUNT - 1) {
    countShards(version, peers | MASK(eachPeer) & (candidates), true);
    isSafe = isSafe && (!HAS(peers | MASK(eachPeer) & (candidates), versions[version].holder) || shardCount >= COLUMN_COUNT)
  }
}

/* Ledger: internal/core/ledger. */

#ifdef WEAKEN_STAGED_MEMBERS_COUNT
#define T1_COUNTS_MEMBERS true
#else
#define T1_COUNTS_MEMBERS false
#endif
#ifdef WEAKEN_MISSING_HOLDER_COUNTS
#define UNAVAILABLE_PEERS 0
#else
#define UNAVAILABLE_PEERS missingPeers
#endif

/* T1: isProtected tells whether the available rows decode without any one holder. */
inline checkProtection(version) {
  isProtected = STRIPE(version).isEncoded;
#ifndef WEAKEN_ENCODING_SUFFICES
  for (eachPeer : 0 .. PEER_COUNT - 1) {
    countShards(version, UNAVAILABLE_PEERS | MASK(eachPeer), T1_COUNTS_MEMBERS);
    isProtected = isProtected && shardCount >= COLUMN_COUNT
  };
#endif
  skip
}

inline dropStripe(index) {
  stripeIndex = index;
  for (eachMember : 1 .. LAST_VERSION) {
    versions[eachMember].stripe = (versions[eachMember].stripe == stripeIndex -> 0 : versions[eachMember].stripe)
  }
}

/* The holder may wipe its copy at once. */
inline endVersion(version, erasesKey) {
  versions[version].phase = ENDED;
  versions[version].isAcknowledged = false;
  versions[version].followsReport = false;
  obsoleteInRecovery = obsoleteInRecovery | MASK(version);
  if
  :: erasesKey -> versions[version].stripe = 0
  :: else
  fi
}

#ifdef WEAKEN_ABORT_KEEPS_STAGED_KEY
#define ABORT_ERASES_KEY false
#else
#define ABORT_ERASES_KEY true
#endif
#ifdef WEAKEN_RETRY_KEEPS_STAGED_KEY
#define RETRY_ERASES_KEY false
#else
#define RETRY_ERASES_KEY true
#endif
#ifdef WEAKEN_REFUSAL_KEEPS_STAGED_KEY
#define REFUSAL_ERASES_KEY false
#else
#define REFUSAL_ERASES_KEY true
#endif
#ifdef WEAKEN_DELETE_KEEPS_STAGED_KEY
#define DELETE_ERASES_KEY false
#else
#define DELETE_ERASES_KEY true
#endif

inline prepareStore(requestID, storedName, receiver, mayRepeat) {
  FOR_EACH_VERSION {
    if
    :: IS_PENDING(eachVersion) && versions[eachVersion].request == requestID -> endVersion(eachVersion, RETRY_ERASES_KEY)
    :: else
    fi
  };
  lastVersion++;
  versions[lastVersion].phase = PREPARED;
  versions[lastVersion].request = requestID;
  versions[lastVersion].name = storedName;
  versions[lastVersion].holder = receiver;
#ifdef WEAKEN_ABSENCE_IS_CHECKED_AT_PREPARE
  versions[lastVersion].isRepeatable = mayRepeat && current[storedName] == 0
#else
  versions[lastVersion].isRepeatable = mayRepeat
#endif
}

inline stageStore(version) {
  versions[version].phase = STAGED;
#ifdef WEAKEN_STAGE_ERASES_PREVIOUS_KEY
  versions[current[versions[version].name]].stripe = 0;
#endif
#ifdef WEAKEN_RECOVERY_ABORTS_STAGED_STORE
  obsoleteInRecovery = obsoleteInRecovery | MASK(version);
#endif
#ifdef WEAKEN_RECOVERY_COMMITS_STAGED_STORE
  obsoleteInRecovery = obsoleteInRecovery | MASK(current[versions[version].name]) & ~1;
#endif
  skip
}

inline abortStore(version) {
#ifdef WEAKEN_ABORT_DROPS_SHARED_STRIPE
  dropStripe(versions[version].stripe);
#endif
  endVersion(version, ABORT_ERASES_KEY)
}

inline acknowledgeVersion(version) {
  versions[version].isAcknowledged = true;
  versions[version].followsReport = missingPeers != 0;
  acknowledged[versions[version].name] = version
}

#if defined(WEAKEN_REPEATABLE_OVERWRITE_IS_EXEMPT) || defined(WEAKEN_ABSENCE_IS_CHECKED_AT_PREPARE)
#define IS_EXEMPT(version) versions[version].isRepeatable
#else
#define IS_EXEMPT(version) (versions[version].isRepeatable && current[versions[version].name] == 0)
#endif

inline publishVersion(version) {
  versions[version].phase = VISIBLE;
  current[versions[version].name] = version;
  committedRequests = committedRequests | MASK(versions[version].request);
  if
  :: previous != 0 ->
    endVersion(previous, true);
    checkSurvival(version, missingPeers, ~0);
    previousVersionEndsWithProtectedSuccessor = isSafe;
    assert(previousVersionEndsWithProtectedSuccessor)
  :: else
  fi
}

inline commitStore(version) {
  checkProtection(version);
#ifdef WEAKEN_COMMIT_WITHOUT_PROTECTION
  isProtected = true;
#endif
#ifdef WEAKEN_PROTECTION_IS_CHECKED_AT_PROPOSAL
  isProtected = isProtected || versions[version].phase == PROPOSED;
#endif
  previous = current[versions[version].name];
  if
  :: previous > version || !isProtected && !IS_EXEMPT(version) -> endVersion(version, REFUSAL_ERASES_KEY)
#ifndef WEAKEN_EXEMPT_COMMIT_IS_ACKNOWLEDGED
  :: previous < version && !isProtected && IS_EXEMPT(version) -> publishVersion(version)
#endif
  :: else -> publishVersion(version); acknowledgeVersion(version)
  fi
}

inline deleteName(deletedName) {
  FOR_EACH_VERSION {
    if
    :: IS_PENDING(eachVersion) && versions[eachVersion].name == deletedName && eachVersion < current[deletedName] -> endVersion(eachVersion, DELETE_ERASES_KEY)
    :: else
    fi
  };
  endVersion(current[deletedName], true);
  current[deletedName] = 0;
  acknowledged[deletedName] = 0
}

/* Leader and encoder: internal/core/witness and internal/core/holder. */

#define NEEDS_STRIPE(version) (versions[version].stripe == 0 && (IS_STAGED(version) || versions[version].phase == VISIBLE))
#define IS_UNUSED(index) (versions[1].stripe != index && versions[2].stripe != index && versions[3].stripe != index && versions[4].stripe != index)

/* The second member has another name, and so another slot. It is 0 for a stripe of one member. */
inline planStripe(first, second, encoderPeer) {
  stripes[first].encoder = encoderPeer;
  versions[first].stripe = first;
  versions[second].stripe = (second != 0 -> first : 0)
}

/* Properties, checked after every step. */

inline checkProperties() {
  FOR_EACH_VERSION {
    endedVersionHasNoKey = versions[eachVersion].phase != ENDED || versions[eachVersion].stripe == 0;
    assert(endedVersionHasNoKey);
    /* The destroyed peer is the one loss, unless the ledger knew of it before the acknowledgement. */
    checkSurvival(eachVersion, destroyedPeers, (destroyedPeers == 0 || versions[eachVersion].followsReport -> ~0 : 0));
    acknowledgedVersionSurvivesOnePeer = !versions[eachVersion].isAcknowledged || isSafe;
    assert(acknowledgedVersionSurvivesOnePeer)
  };
  for (eachName : 0 .. NAME_COUNT - 1) {
    recoveryKeepsAcknowledgedVersion = !HAS(obsoleteInRecovery, acknowledged[eachName]);
    assert(recoveryKeepsAcknowledgedVersion)
  }
}

/* Forgets what can have no further effect, so that equivalent states are stored once. */
inline discardDeadState() {
  FOR_EACH_VERSION {
    if
    :: IS_UNUSED(eachVersion) -> stripes[eachVersion].isEncoded = false; stripes[eachVersion].encoder = 0; stripes[eachVersion].rowHolders = 0
    :: else
    fi;
    if
    :: !IS_PENDING(eachVersion) -> versions[eachVersion].request = 0; versions[eachVersion].isRepeatable = false
    :: else
    fi;
    if
    :: versions[eachVersion].phase == ENDED -> versions[eachVersion].name = 0; versions[eachVersion].holder = 0
    :: else
    fi
  }
}

/* The skip gives the loop that implements select an exit outside any following d_step. */
#define CHOOSE(variable, first, last) select (variable : first .. last); skip

/* Runs the action if the chosen parameters permit it. Otherwise the step changes nothing. */
#define STEP(guard, action) d_step { if :: guard -> action; isChanged = true :: else fi }

inline chooseVersionStep() {
  CHOOSE(id, 2, lastVersion);
  if
  /* The receiver has sent its Commit. That stays deliverable, also after the receiver's loss. */
  :: versions[id].phase == PREPARED -> STEP(true, stageStore(id))
#ifdef WEAKEN_PROTECTION_IS_CHECKED_AT_PROPOSAL
  :: versions[id].phase == STAGED -> STEP(true, checkProtection(id); versions[id].phase = (isProtected -> PROPOSED : STAGED))
#endif
  /* A former leader may have proposed the Commit in any state, so only the ledger's check counts. */
  :: IS_PENDING(id) -> STEP(true, commitStore(id))
  :: IS_PENDING(id) -> STEP(true, abortStore(id)) /* By the client, the receiver in danger, or the leader's timeout. */
  :: NEEDS_STRIPE(id) && IS_UNUSED(id) ->
    CHOOSE(other, 0, id - 1); CHOOSE(peer, 1, 2);
    STEP(other == 0 || NEEDS_STRIPE(other) && versions[other].name != versions[id].name, planStripe(id, other, peer))
  :: !IS_UNUSED(id) && !stripes[id].isEncoded -> STEP(true, stripes[id].isEncoded = true) /* The encoder's Commit, which also outlasts it. */
  :: !IS_UNUSED(id) && !stripes[id].isEncoded -> STEP(true, dropStripe(id))               /* The leader replaces the encoder. */
  :: stripes[id].isEncoded && COUNT(stripes[id].rowHolders) < ROW_COUNT ->
    CHOOSE(peer, 0, PEER_COUNT - 1);
    STEP(peer != stripes[id].encoder && !HAS(destroyedPeers, stripes[id].encoder), stripes[id].rowHolders = stripes[id].rowHolders | MASK(peer))
  :: versions[id].phase == VISIBLE && !versions[id].isAcknowledged -> /* The client of an exempt commit waits for the protection. */
    STEP(true, checkProtection(id); if :: isProtected -> acknowledgeVersion(id) :: else fi)
  :: else
  fi
}

inline initializeState() {
  lastVersion = 1;
  current[0] = 1;
  versions[1].phase = VISIBLE;
  versions[1].stripe = 1;
  stripes[1].isEncoded = true;
  stripes[1].rowHolders = 14;
  acknowledgeVersion(1)
}

active proctype system() {
  byte id, other, peer;
  bool isChanged;

  d_step { initializeState(); skip };
  do
  :: atomic {
    if
    :: lastVersion < LAST_VERSION -> /* Request 1 stores name 0. Request 2 stores name 0, name 1, or name 0 as a repeatable item. */
      CHOOSE(id, 1, REQUEST_COUNT); CHOOSE(other, 0, 2 * (id - 1)); CHOOSE(peer, 0, 1);
      STEP(!HAS(committedRequests, id), prepareStore(id, other & 1, peer, other >> 1))
    :: current[0] != 0 -> STEP(true, deleteName(0))
    :: destroyedPeers == 0 -> CHOOSE(peer, 0, PEER_COUNT - 1); STEP(true, destroyedPeers = MASK(peer))
    :: missingPeers != destroyedPeers -> STEP(true, missingPeers = destroyedPeers)
    :: lastVersion > 1 -> chooseVersionStep()
    fi;
    d_step {
      if
      :: isChanged -> checkProperties(); discardDeadState()
      :: else
      fi;
      id = 0; other = 0; peer = 0; isChanged = false
    }
  }
  od
}

/*
 * The life of a stripe: fills, rebuilds, deletes, its replacement, and a decoding read. README.md describes the abstractions.
 *
 * Each WEAKEN_ macro removes one rule, and must make an assertion fail.
 * A set of slots is a bit mask. Document d has slot d, and each slot is one peer, except for objects that are still on an encoder.
 */

#define DOCUMENT_COUNT 2 /* Also the number of columns of each stripe. */
#define SLOT_COUNT 5
#define ALL_DOCUMENTS 3
#define ALL_SLOTS 31
#define OLD 0
#define NEW 1
/* The peers that may be destroyed before the ledger has replaced their objects. */
#define MAX_LOSS_COUNT 2
#ifdef WEAKEN_END_LEAVES_ONE_SPARE_ROW
#define MIN_SPARE_COUNT 1
#else
#define MIN_SPARE_COUNT 2
#endif

#define MASK(index) (1 << (index))
#define HAS(set, index) (((set) & MASK(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

typedef Stripe {
  /* The ledger. */
  bool isRecorded;
  unsigned keys : 2;        /* The members whose keys it has. */
  unsigned rows : 5;        /* The recorded parity objects. */
  unsigned undispersed : 5; /* Those of them that are recorded on the encoder. */

  /* The disks. The ledger does not know this. */
  unsigned destroyedRows : 5
}

Stripe stripes[2];
byte live = ALL_DOCUMENTS; /* The documents whose striped version has been neither deleted nor overwritten. */
byte undispersedDocuments; /* Rebuilt, and still on the encoder. */
byte destroyedDocuments;
byte lostSlots; /* Slots whose destroyed peer still has a recorded object. */
bool hasReplacement;
bool hasEndedColumn; /* The new stripe has lost a member before its first encoding. */

/* A client that reads document 0. */
bool hasKey, isReading, wasLiveAtStart;

hidden byte eachStripe, protectedDocumentIsRecoverable, endedVersionHasNoKey, decodedReadIsLatest;

/* What is true. A holder's destruction is what makes its shard unavailable; an absence only delays a step. */
#define INTACT_COLUMNS(s) (stripes[s].keys & live & ~destroyedDocuments)
#define IS_DECODABLE(s) (COUNT(INTACT_COLUMNS(s)) + COUNT(stripes[s].rows & ~stripes[s].destroyedRows) >= DOCUMENT_COUNT)
#define CAN_DECODE(s, document) (stripes[s].isRecorded && HAS(stripes[s].keys, document) && IS_DECODABLE(s))

/* What the ledger records: the distinct peers with a shard, beyond the number that decoding needs, if only members remain. */
#ifdef WEAKEN_UNDISPERSED_SHARD_COUNTS
#define OCCUPIED_SLOTS(s, members) (stripes[s].keys & (members) | stripes[s].rows)
#else
#define OCCUPIED_SLOTS(s, members) (stripes[s].keys & (members) & ~undispersedDocuments | stripes[s].rows & ~stripes[s].undispersed)
#endif
#define HAS_SPARE_ROWS(s, members) (COUNT(OCCUPIED_SLOTS(s, members)) >= DOCUMENT_COUNT + MIN_SPARE_COUNT)

/* A delete or overwrite takes a column from each stripe of its document. A stripe without another member, or without parity yet, protects nothing. */
#ifdef WEAKEN_END_IGNORES_SPARE_ROWS
#define PERMITS_END(s, document) true
#else
#define PERMITS_END(s, document) (stripes[s].rows == 0 || !HAS(stripes[s].keys, document) || stripes[s].keys == MASK(document) || \
  HAS_SPARE_ROWS(s, ~MASK(document)))
#endif

#if defined(WEAKEN_REMOVE_BEFORE_ENCODING)
#define IS_REPLACED (stripes[NEW].isRecorded && (stripes[OLD].keys & ~stripes[NEW].keys) == 0)
#elif defined(WEAKEN_REMOVE_IGNORES_SPARE_ROWS)
#define IS_REPLACED (stripes[NEW].rows != 0 && (stripes[OLD].keys & ~stripes[NEW].keys) == 0)
#elif defined(WEAKEN_REMOVE_IGNORES_MEMBERS)
#define IS_REPLACED HAS_SPARE_ROWS(NEW, ALL_DOCUMENTS)
#else
#define IS_REPLACED (HAS_SPARE_ROWS(NEW, ALL_DOCUMENTS) && (stripes[OLD].keys & ~stripes[NEW].keys) == 0)
#endif

inline endVersion(document) {
  live = live & ~MASK(document);
  stripes[OLD].keys = stripes[OLD].keys & live;
#ifndef WEAKEN_END_ERASES_ONE_KEY
  stripes[NEW].keys = stripes[NEW].keys & live;
#endif
  undispersedDocuments = undispersedDocuments & live;
  destroyedDocuments = destroyedDocuments & live
}

/* The leader derives each slot whose holder is missing, or that has no shard. */
#define FILLABLE_SLOTS(s) (ALL_SLOTS & ~INTACT_COLUMNS(s) & ~(stripes[s].rows & ~stripes[s].destroyedRows))
/* The first encoding generates the filler columns, and needs every member with which the stripe began. */
#define CAN_ENCODE(s) (stripes[s].rows == 0 && INTACT_COLUMNS(s) == stripes[s].keys && !hasEndedColumn || IS_DECODABLE(s))

/* The outputs are recorded on the encoder, and replace earlier objects of their rows. */
inline fillStripe(s) {
  stripes[s].undispersed = stripes[s].undispersed | FILLABLE_SLOTS(s);
  stripes[s].rows = stripes[s].rows | stripes[s].undispersed;
  stripes[s].destroyedRows = stripes[s].destroyedRows & ~FILLABLE_SLOTS(s)
}

inline removeRows(s, slots) {
  stripes[s].rows = stripes[s].rows & ~(slots);
  stripes[s].destroyedRows = stripes[s].destroyedRows & ~(slots);
  stripes[s].undispersed = stripes[s].undispersed & ~(slots)
}

inline destroyPeer(slot) {
  lostSlots = lostSlots | MASK(slot);
  destroyedDocuments = destroyedDocuments | MASK(slot) & live & ~undispersedDocuments;
  for (eachStripe : OLD .. NEW) {
    stripes[eachStripe].destroyedRows = stripes[eachStripe].destroyedRows | MASK(slot) & stripes[eachStripe].rows & ~stripes[eachStripe].undispersed
  }
}

/* The encoder may be destroyed at any time, beyond MAX_LOSS_COUNT. */
inline destroyEncoder() {
  destroyedDocuments = destroyedDocuments | undispersedDocuments;
  for (eachStripe : OLD .. NEW) {
    stripes[eachStripe].destroyedRows = stripes[eachStripe].destroyedRows | stripes[eachStripe].undispersed
  }
}

#define INCOMPLETE_SLOTS(s) (stripes[s].destroyedRows | stripes[s].undispersed)

inline checkProperties() {
  /* A loss ends once its slot has been repaired and dispersed. */
  lostSlots = lostSlots & (destroyedDocuments | undispersedDocuments | INCOMPLETE_SLOTS(OLD) | INCOMPLETE_SLOTS(NEW));
  protectedDocumentIsRecoverable = (!HAS(destroyedDocuments, 0) || CAN_DECODE(OLD, 0) || CAN_DECODE(NEW, 0)) &&
    (!HAS(destroyedDocuments, 1) || CAN_DECODE(OLD, 1) || CAN_DECODE(NEW, 1));
  assert(protectedDocumentIsRecoverable);
  endedVersionHasNoKey = ((stripes[OLD].keys | stripes[NEW].keys) & ~live) == 0;
  assert(endedVersionHasNoKey)
}

/* The skip gives the loop that implements select an exit outside any following d_step. */
#define CHOOSE(variable, first, last) select (variable : first .. last); skip

/* Runs the action if the chosen parameters permit it. Otherwise the step changes nothing. */
#define STEP(guard, action) d_step { if :: guard -> action :: else fi }

#define LOWEST(set) ((set) & -(set))

active proctype system() {
  byte s, slot;

  d_step { stripes[OLD].isRecorded = true; stripes[OLD].keys = ALL_DOCUMENTS; stripes[OLD].rows = ALL_SLOTS & ~ALL_DOCUMENTS };
  do
  :: atomic {
    if
    :: CHOOSE(slot, 0, SLOT_COUNT - 1); STEP(COUNT(lostSlots | MASK(slot)) <= MAX_LOSS_COUNT, destroyPeer(slot))
    :: STEP(true, destroyEncoder())
    :: !hasReplacement -> /* The new stripe has any of the live documents. */
      CHOOSE(slot, 1, ALL_DOCUMENTS);
      STEP((slot & ~live) == 0, hasReplacement = true; stripes[NEW].isRecorded = true; stripes[NEW].keys = slot)
    :: STEP(stripes[OLD].isRecorded && (stripes[OLD].keys == 0 || IS_REPLACED),
        stripes[OLD].isRecorded = false; stripes[OLD].keys = 0; removeRows(OLD, ALL_SLOTS))
    :: CHOOSE(s, OLD, NEW);
      if
      :: STEP(stripes[s].keys != 0 && CAN_ENCODE(s), fillStripe(s))
      :: STEP(true, stripes[s].undispersed = stripes[s].undispersed & ~LOWEST(stripes[s].undispersed & ~stripes[s].destroyedRows))
      :: STEP(true, slot = stripes[s].keys & ~undispersedDocuments & ~destroyedDocuments; removeRows(s, slot)) /* These slots have their documents again. */
      fi
    :: CHOOSE(slot, 0, DOCUMENT_COUNT - 1);
      if
      :: STEP(HAS(live, slot) && PERMITS_END(OLD, slot) && PERMITS_END(NEW, slot),
          hasEndedColumn = hasEndedColumn || stripes[NEW].rows == 0 && HAS(stripes[NEW].keys, slot); endVersion(slot))
      :: STEP(HAS(destroyedDocuments, slot) && (CAN_DECODE(OLD, slot) || CAN_DECODE(NEW, slot)), /* A rebuild. custody.pml has its steps. */
          destroyedDocuments = destroyedDocuments & ~MASK(slot); undispersedDocuments = undispersedDocuments | MASK(slot))
      :: STEP(!HAS(destroyedDocuments, slot), undispersedDocuments = undispersedDocuments & ~MASK(slot))
      fi
    :: STEP(!isReading, isReading = true; wasLiveAtStart = HAS(live, 0))
    :: STEP(isReading && HAS(stripes[OLD].keys | stripes[NEW].keys, 0), hasKey = true) /* The quorum read. */
    :: STEP(isReading && hasKey, /* Parity of any earlier time may still decode. */
        decodedReadIsLatest = wasLiveAtStart; assert(decodedReadIsLatest); isReading = false; wasLiveAtStart = false;
#ifndef WEAKEN_CACHED_KEY_DECODES
        hasKey = false;
#endif
        skip)
    fi;
    d_step { checkProperties(); s = 0; slot = 0 }
  }
  od
}

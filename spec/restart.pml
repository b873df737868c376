/*
 * The restart check of one group (internal/core/multiraft/restart and trust.go).
 *
 * Replica 0 leads term 1, and may append two entries. Any other replica may campaign for term 2, whose leader
 * appends nothing. A log is therefore its length. Votes and acknowledgements stay in flight for any time.
 * The replicas from FIRST_FAULTY on crash, and a reboot may restore any earlier state of their disks.
 */
#ifndef VOTER_COUNT
#define VOTER_COUNT 5
#endif
#ifndef FIRST_FAULTY
#define FIRST_FAULTY 4
#endif
#ifndef MAX_CRASH_COUNT
#define MAX_CRASH_COUNT 2
#endif

#define LEADER 0
#define MAJORITY (VOTER_COUNT / 2 + 1)
#define ALL_VOTERS ((1 << VOTER_COUNT) - 1)
#define MAX_LENGTH 2
#define BIT(replica) (1 << (replica))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* On the disk. */
byte length[VOTER_COUNT];
bool hasVoted[VOTER_COUNT]; /* In term 2, which ends its part in term 1. */

/* In memory that outlasts the process. */
bool isFenced[VOTER_COUNT]; /* It has left term 1, and may still vote in term 2. */
bool hasWatermark[VOTER_COUNT] = true;

/* In the process. */
bool isWaiting[VOTER_COUNT];
byte answered[VOTER_COUNT];
byte floorLength[VOTER_COUNT];
bool hasSeenTerm2[VOTER_COUNT];
byte barrier[VOTER_COUNT];

/* The acknowledgements and votes that were sent. Their receiver may count them at any later time. */
byte acknowledgements[MAX_LENGTH + 1];
byte votes;
byte candidate; /* 0 until one campaigns. */
byte crashCount;

#define isCommitted(index) (COUNT(acknowledgements[index]) >= MAJORITY)
#define isBelowFloor(replica) (length[replica] < floorLength[replica])

#if defined(WEAKEN_MAJORITY_ADMITS)
#define hasEnoughAnswers(replica) (COUNT(answered[replica]) >= MAJORITY)
#elif defined(WEAKEN_MAJORITY_OF_OTHERS_ADMITS)
#define hasEnoughAnswers(replica) (COUNT(answered[replica]) > MAJORITY)
#elif defined(ALLOWS_SILENT_VOTER)
/* The variant above, which is safe if the answering voters are fenced. The monitors only matter after several restores. */
#define hasEnoughAnswers(replica) (COUNT(answered[replica]) > MAJORITY)
#else
#define hasEnoughAnswers(replica) (answered[replica] == ALL_VOTERS)
#endif

bool leaderHasCommittedEntries = true;

inline checkLeader() {
	leaderHasCommittedEntries = COUNT(votes) < MAJORITY || length[candidate] == MAX_LENGTH || !isCommitted(length[candidate] + 1);
	assert(leaderHasCommittedEntries)
}

inline saveWatermark(replica) {
#ifdef WEAKEN_WATERMARK_BELOW_FLOOR
	hasWatermark[replica] = true
#else
	if
	:: !isBelowFloor(replica) -> hasWatermark[replica] = true; floorLength[replica] = 0
	:: else
	fi
#endif
}

inline admit(replica) {
#ifndef WEAKEN_VOTE_IS_NOT_FORFEITED
	hasVoted[replica] = hasVoted[replica] || hasSeenTerm2[replica];
#endif
	isWaiting[replica] = false; answered[replica] = 0; hasSeenTerm2[replica] = false; barrier[replica] = 0;
	saveWatermark(replica)
}

/* A replica that finds its watermark resumes. A rollback without a reboot is absent, because the watermark then disqualifies it. */
inline restart(replica) {
	crashCount++;
	isWaiting[replica] = !hasWatermark[replica];
	answered[replica] = (isWaiting[replica] -> BIT(replica) : 0);
	floorLength[replica] = 0; hasSeenTerm2[replica] = false; barrier[replica] = 0
}

inline poll(replica, other) {
#ifdef ALLOWS_SILENT_VOTER
	isFenced[replica] = true; isFenced[other] = true;
#endif
	answered[replica] = answered[replica] | BIT(other);
	floorLength[replica] = MAX(floorLength[replica], length[other]);
	hasSeenTerm2[replica] = hasSeenTerm2[replica] || hasVoted[other]
}

#define mayPoll(other) (other < VOTER_COUNT && isWaiting[_pid] && !(answered[_pid] & BIT(other)))
#define mayCrash (_pid >= FIRST_FAULTY && _pid != candidate && crashCount < MAX_CRASH_COUNT)

active [VOTER_COUNT] proctype replica() {
end:	do
	:: d_step { /* Append, or replicate. */
		!isWaiting[_pid] && !hasVoted[_pid] && !isFenced[_pid] && length[_pid] < (_pid == LEADER -> MAX_LENGTH : length[LEADER]) ->
		length[_pid]++;
		acknowledgements[length[_pid]] = acknowledgements[length[_pid]] | BIT(_pid);
		saveWatermark(_pid);
		checkLeader()
	}
	:: d_step { /* Campaign. */
		candidate == 0 && _pid != LEADER && !isWaiting[_pid] && !hasVoted[_pid] && !isBelowFloor(_pid) ->
		candidate = _pid; hasVoted[_pid] = true; votes = BIT(_pid)
	}
	:: d_step { /* Vote. */
		candidate != 0 && !isWaiting[_pid] && !hasVoted[_pid] && length[candidate] >= MAX(length[_pid], floorLength[_pid]) ->
		hasVoted[_pid] = true; votes = votes | BIT(_pid);
		checkLeader()
	}
	:: d_step { mayCrash -> restart(_pid) } /* The process is killed. */
	:: atomic { /* The machine reboots. */
		mayCrash ->
#ifndef WEAKEN_WATERMARK_OUTLASTS_REBOOT
		hasWatermark[_pid] = false; isFenced[_pid] = false;
#endif
		if
		:: skip
		:: hasVoted[_pid] = false
		:: length[_pid] > 0 -> hasVoted[_pid] = false; length[_pid]--
		:: hasVoted[_pid] = false; length[_pid] = 0
		fi;
		restart(_pid)
	}
	:: d_step { mayPoll(0) -> poll(_pid, 0) }
	:: d_step { mayPoll(1) -> poll(_pid, 1) }
	:: d_step { mayPoll(2) -> poll(_pid, 2) }
	:: d_step { mayPoll(3) -> poll(_pid, 3) }
	:: d_step { mayPoll(4) -> poll(_pid, 4) }
	:: d_step { isWaiting[_pid] && hasEnoughAnswers(_pid) -> admit(_pid) }
	:: d_step { /* The leader's next entry becomes the barrier. */
		isWaiting[_pid] && barrier[_pid] == 0 && length[LEADER] < MAX_LENGTH ->
#ifdef WEAKEN_OLD_ENTRY_IS_BARRIER
		barrier[_pid] = length[LEADER]
#else
		barrier[_pid] = length[LEADER] + 1
#endif
	}
	:: d_step { barrier[_pid] != 0 && isCommitted(barrier[_pid]) -> floorLength[_pid] = barrier[_pid]; admit(_pid) }
#ifdef WEAKEN_FLOOR_FOLLOWS_MAJORITY
	:: d_step { !isWaiting[_pid] && isBelowFloor(_pid) -> floorLength[_pid] = MAX(length[1], length[2]); saveWatermark(_pid) }
#endif
	od
}

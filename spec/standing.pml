/*
 * A client's comparison of views (internal/core/routing/view_poll.go) and the confirmation of a lease
 * (internal/core/standing), after a rebuilt group has opened. README.md describes the abstractions.
 *
 * Each WEAKEN_ macro removes one rule, and must make the assertion fail. A set of peers is a bit mask.
 */

#define PEER_COUNT 5
#define REVOKED_COUNT 2 /* The first peers. The sample of each is all other peers. */
#define REQUIRED_COUNT 2

#define MASK(index) (1 << (index))
#define HAS(set, index) (((set) & MASK(index)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#if defined(WEAKEN_LEASE_SUFFICES)
#define IS_CONFIRMED(peer) HAS(leased, peer)
#elif defined(WEAKEN_MINORITY_OF_SAMPLE_SUFFICES)
#define IS_CONFIRMED(peer) (answered[peer] != 0)
#else
#define IS_CONFIRMED(peer) (2 * COUNT(answered[peer]) > PEER_COUNT - 1)
#endif

/* An informed peer that the client reaches answers within the grace period, unless it waits for its sample. */
#if defined(WEAKEN_VIEW_AWAITS_CHECK)
#define MAY_END_GRACE_PERIOD true
#else
#define MAY_END_GRACE_PERIOD (knowsGeneration || beganCutOff)
#endif

#if defined(WEAKEN_UNCONFIRMED_COMPARISON_IS_REUSED)
#define IS_VIEW_FRESH hasView
#else
#define IS_VIEW_FRESH (hasView && hasConfirmation || viewFollowsRequest)
#endif

/* The revoked peers. */
byte leased, withdrawn, confirming;
byte answered[REVOKED_COUNT]; /* The replies to the current check. */

/* The client. */
bool isCutOff = true; /* From the informed peers. */
bool knowsGeneration, hasView, hasConfirmation, hasRequested, viewFollowsRequest;
bool isComparing, beganCutOff, followsRequest;
byte confirmed;

hidden byte readIsLatest;

/* Stopped clocks can preserve a lease, and a running check whose replies precede the revocation. */
active [REVOKED_COUNT] proctype runRevokedPeer() {
	byte other;
	atomic {
		if :: leased = leased | MASK(_pid) :: skip fi;
		if :: answered[_pid] = MASK(PEER_COUNT) - 1 - MASK(_pid) :: skip fi
	}
end:	do
	:: atomic { isComparing && !HAS(confirming | confirmed, _pid) ->
#if !defined(WEAKEN_RUNNING_CHECK_CONFIRMS)
		answered[_pid] = 0;
#endif
		confirming = confirming | MASK(_pid)
	}
	:: atomic { select(other : 0 .. PEER_COUNT - 1);
		if
		:: other >= REVOKED_COUNT -> withdrawn = withdrawn | MASK(_pid)
		:: other < REVOKED_COUNT && other != _pid && !HAS(withdrawn, other) -> answered[_pid] = answered[_pid] | MASK(other)
		:: else
		fi;
		other = 0
	}
	/* The reply may also arrive after its comparison has ended. */
	:: atomic { HAS(confirming & ~withdrawn, _pid) && IS_CONFIRMED(_pid) ->
		confirming = confirming & ~MASK(_pid); confirmed = confirmed | MASK(_pid); hasConfirmation = true
	}
	od
}

active proctype runClient() {
end:	do
	:: isCutOff = false
	:: atomic { !isCutOff -> hasRequested = true }
	:: atomic { !isComparing -> isComparing = true; confirmed = 0; beganCutOff = isCutOff; followsRequest = hasRequested }
	:: atomic { isComparing && !isCutOff -> knowsGeneration = true }
	:: atomic { isComparing && (COUNT(confirmed) >= REQUIRED_COUNT || MAY_END_GRACE_PERIOD) ->
		isComparing = false; hasView = true; viewFollowsRequest = followsRequest
	}
	/* A witness of the superseded generation answers, with a lease that seems valid. */
	:: atomic { hasRequested && IS_VIEW_FRESH -> readIsLatest = knowsGeneration; assert(readIsLatest) }
	od
}

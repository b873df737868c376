package witness

import (
	"cmp"
	"crypto/sha256"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Leader is one term as the leader of a ledger. It decides which commands enter the log, which package multiraft cannot read.
type Leader struct {
	*multiraft.Leader
	reactor     *reactor.Reactor
	proposals   map[proposalKey]*proposal
	deleteCount int // Of proposals.
}

// proposalKey identifies a command and its repetitions.
type proposalKey struct {
	caller protocol.Caller
	digest [sha256.Size]byte
}

// proposal is an unapplied command, and the requests that wait for it.
type proposal struct {
	deletion   *protocol.Delete       // Nil for any other command.
	store      *protocol.PrepareStore // Likewise.
	isAbort    bool
	proposedAt reactor.Instant
	replies    []func(protocol.Message)
}

// GetLedger returns the applied state, which may be stale unless ConfirmRead has confirmed it.
func (l *Leader) GetLedger() *ledger.Ledger { return l.GetStateMachine().(*ledger.Ledger) }

// getLedger returns the applied state of a replica. The caller must not modify it.
func getLedger(replica *multiraft.Replica) *ledger.Ledger {
	return replica.GetStateMachine().(*ledger.Ledger)
}

// ProposeCommand appends a command to the log, unless limit proposals are waiting, and replies once it is applied.
// A repetition shares the entry of an unapplied command, or a slow commit would cause further entries and slow down the rest.
func (l *Leader) ProposeCommand(caller protocol.Caller, command protocol.Command, limit int, reply func(protocol.Message)) {
	if !l.IsCurrent() {
		reply(protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self))
		return
	}
	if l.GetLedger().GetFormat() == protocol.FormatBase {
		command = protocol.ConvertCommandToBase(command)
	}
	if err := protocol.CheckFormat(command, l.GetLedger().GetFormat()); err != nil {
		reply(err)
		return
	}
	key := proposalKey{caller, sha256.Sum256(protocol.Encode(&protocol.Operation{Message: command}))}
	deletion, _ := command.(*protocol.Delete)
	store, _ := command.(*protocol.PrepareStore)
	_, isAbort := command.(*protocol.Abort)
	switch pending, group := l.proposals[key], l.GetGroupConfig().Group; {
	case pending != nil && len(pending.replies) < limit:
		pending.replies = append(pending.replies, reply)
	case pending != nil || l.countCompetingProposals(command) >= limit:
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d has %d uncommitted commands", group, len(l.proposals)))
	case deletion != nil && l.mayHaveUnappliedKey(deletion):
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d may have an uncommitted delete with the same key", group))
	default:
		l.appendCommand(key, command, &proposal{deletion: deletion, store: store, isAbort: isAbort, proposedAt: l.reactor.GetNow(), replies: []func(protocol.Message){reply}})
	}
}

// FindUnappliedStore returns the proposed form of an attempt that caller repeats, or nil.
func (l *Leader) FindUnappliedStore(caller protocol.Caller, request *protocol.PrepareStore) (found *protocol.PrepareStore) {
	var proposedAt reactor.Instant
	for key, pending := range l.proposals {
		isRepeated := pending.store != nil && key.caller == caller && pending.store.Token.Request == request.Token.Request && pending.store.Attempt == request.Attempt
		// The order only keeps the choice deterministic.
		if isRepeated && (found == nil || cmp.Or(cmp.Compare(pending.proposedAt, proposedAt), cmp.Compare(pending.store.Receiver, found.Receiver)) < 0) {
			found, proposedAt = pending.store, pending.proposedAt
		}
	}
	return found
}

func (l *Leader) appendCommand(key proposalKey, command protocol.Command, added *proposal) {
	encode := func(number uint64) []byte {
		return protocol.Encode(&protocol.LogEntry{
			Proposal: number, Caller: key.caller, Time: l.reactor.Clock.GetWallTime(), Command: protocol.Operation{Message: command},
		})
	}
	finish := func(result protocol.Message) {
		delete(l.proposals, key)
		if added.deletion != nil {
			l.deleteCount--
		}
		for _, reply := range added.replies {
			reply(result)
		}
	}
	l.proposals[key] = added
	if added.deletion != nil {
		l.deleteCount++
	}
	if err := l.Propose(encode, finish); err != nil {
		finish(err)
	}
}

// mayHaveUnappliedKey reports whether an unapplied entry may have another request ID of the key of deletion.
// Ledger.FindKeyedDelete cannot see such an entry, so both would apply.
func (l *Leader) mayHaveUnappliedKey(deletion *protocol.Delete) bool {
	if deletion.FirstRequest == (protocol.RequestID{}) {
		return false
	}
	for _, pending := range l.proposals {
		if other := pending.deletion; other != nil && other.FirstRequest == deletion.FirstRequest && other.Token.Request != deletion.Token.Request {
			return true
		}
	}
	return !l.HasAppliedEarlierTerms()
}

// countCompetingProposals omits the deletes for a new transfer, whose limit is lower than theirs.
func (l *Leader) countCompetingProposals(command protocol.Command) int {
	switch command.(type) {
	case *protocol.PrepareHandoff, *protocol.PrepareStore:
		return len(l.proposals) - l.deleteCount
	default:
		return len(l.proposals)
	}
}

// HasUnappliedAbort reports whether an Abort of any transfer awaits its commit.
func (l *Leader) HasUnappliedAbort() bool {
	for _, pending := range l.proposals {
		if pending.isAbort {
			return true
		}
	}
	return false
}

// HasProposalOlderThan reports whether a command has waited longer than age for its commit.
func (l *Leader) HasProposalOlderThan(age time.Duration) bool {
	for _, pending := range l.proposals {
		if l.reactor.GetNow()-pending.proposedAt > age {
			return true
		}
	}
	return false
}

// mustDecodeCommand reads an entry of the local log, which has accepted no command that does not decode.
func mustDecodeCommand(command []byte) *protocol.LogEntry {
	entry, err := ledger.DecodeCommand(command)
	if err != nil {
		panic("witness invariant violated: " + err.Error())
	}
	return entry
}

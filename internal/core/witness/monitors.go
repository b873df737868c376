package witness

import (
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A rebooted majority may resume beside a silent voter if a quorum of the group's monitors knows no later position
// (package restart). So no client may learn the outcome of a store or delete before a quorum has saved its position.
//
// The monitors are the first candidates on the ring of IDs that answer. A group that has forgotten
// a replacement therefore still polls its new monitors, and a former monitor gets its role back when it returns.

const (
	// monitorTimeout allows for a handshake on a slow link and an fsync. A write waits at most twice this long for new monitors.
	monitorTimeout = 3 * time.Second
	// monitorRefreshInterval is the delay with which other commands are saved. It bounds the handoffs
	// that restored witnesses can lose unnoticed, and finds a dead monitor before a write needs it.
	monitorRefreshInterval = 5 * time.Second
)

// monitorBackoff regains a monitor soon after its reboot, and costs few dials in a long split.
var monitorBackoff = reactor.Backoff{Min: time.Second, Max: 30 * time.Second}

// monitorState is what the leader knows about a monitor, or about a candidate.
type monitorState struct {
	peer protocol.PeerID
	// replaced is the peer's last known record, which this ledger includes.
	replaced protocol.CommitPoint
	// saved is the last position that the peer has saved in this term, or zero.
	saved        protocol.Position
	isCalling    bool
	failureCount int // Since the last success.
	nextCallTime reactor.Instant
}

// delayedReply is sent once a quorum of the monitors has saved position.
type delayedReply struct {
	position protocol.Position
	body     protocol.Message
	reply    replyFunc
}

// monitorUpdater chooses the monitors of a group, sends them its committed position, and delays the replies that need it saved.
type monitorUpdater struct {
	leaderContext
	timer  *reactor.Timer // Runs updateMonitors after the current event, so that one call covers all of its entries.
	states []*monitorState
	// lastWrite is the last store or delete that this leader has proposed and applied. Any save of this term covers the earlier ones.
	lastWrite protocol.Position
	// delayed is in order of position. The limits on the proposals and reads bound its growth, and monitorTimeout its duration.
	delayed     []delayedReply
	isProposing bool
}

func newMonitorUpdater(shared leaderContext) *monitorUpdater {
	m := &monitorUpdater{leaderContext: shared}
	m.timer = m.reactor.NewTimer(m.updateMonitors)
	return m
}

// delayReply returns a replacement of reply that waits for the monitors, if the answer to request can report a store or delete.
func (m *monitorUpdater) delayReply(request protocol.Message, reply replyFunc) replyFunc {
	isWrite := false
	switch request := request.(type) {
	case *protocol.Commit:
		if pending := m.leader.GetLedger().GetTransfers().FindTransfer(request.Transfer); pending != nil && !pending.IsStore() {
			return reply
		}
		isWrite = true
	case *protocol.Delete:
		isWrite = true
	case *protocol.PrepareStore:
		m.connectMonitors()
	case *protocol.GetRecord, *protocol.ListRecords: // A client skips a write whose effect it finds there.
	default:
		return reply
	}
	return func(body protocol.Message) {
		if !mayReportWrite(body) {
			reply(body)
			return
		}
		if outcome, isOutcome := body.(*protocol.Outcome); isWrite && isOutcome && !outcome.IsRepeated {
			m.lastWrite = m.leader.GetLedger().GetTimeline().GetLastCommand().Position
		}
		if m.hasQuorumSaved(m.lastWrite) {
			reply(body)
		} else {
			m.delayed = append(m.delayed, delayedReply{m.lastWrite, body, reply})
			m.timer.RunWithin(0)
		}
	}
}

func mayReportWrite(reply protocol.Message) bool {
	switch reply := reply.(type) {
	case *protocol.Error:
		return reply.Code == protocol.CodeNotFound
	case *protocol.Prepared:
		return slices.ContainsFunc(reply.Codes, func(code protocol.Code) bool { return code != protocol.CodeOK })
	default:
		return true
	}
}

// connectMonitors lets the handshakes with the monitors overlap the stream of a store.
func (m *monitorUpdater) connectMonitors() {
	for _, state := range m.states {
		if state.failureCount == 0 && !m.reactor.IsConnected(state.peer) && slices.Contains(m.leader.GetLedger().GetMonitors().Peers, state.peer) {
			m.reactor.Notify(state.peer, &protocol.Ping{})
		}
	}
}

// hasQuorumSaved needs every monitor if there are fewer than a quorum. Such a group resumes beside no silent voter.
func (m *monitorUpdater) hasQuorumSaved(position protocol.Position) bool {
	named, savedCount := m.leader.GetLedger().GetMonitors(), 0
	for _, state := range m.states {
		if state.saved >= max(position, named.Position) && slices.Contains(named.Peers, state.peer) {
			savedCount++
		}
	}
	return m.leader.HasAppliedOwnEntry() && savedCount >= min(len(named.Peers), protocol.MonitorQuorum)
}

func (m *monitorUpdater) updateMonitors() {
	// The bootstrap member of an abandoned recovery has too few voters, and must not contradict the group that has replaced it.
	if !m.leader.IsCurrent() || !m.leader.HasAppliedOwnEntry() || m.leader.GetGroupConfig().CountVoters() < protocol.MinVoterCount {
		return
	}
	named, candidates := m.leader.GetLedger().GetMonitors(), m.table.GetMonitors(m.group, multiraft.MonitorCandidateCount, 0, nil)
	m.states = slices.DeleteFunc(m.states, func(state *monitorState) bool {
		return state.failureCount > 0 && !slices.Contains(candidates, state.peer) && !slices.Contains(named.Peers, state.peer)
	})
	chosen, isComplete := m.chooseMonitors(candidates)
	for _, peer := range named.Peers {
		m.getState(peer)
	}
	for _, state := range m.states {
		if m.isSaveDue(state, slices.Contains(named.Peers, state.peer) || slices.Contains(chosen, state.peer)) {
			m.saveRecord(state)
		}
	}
	for len(m.delayed) > 0 && m.hasQuorumSaved(m.delayed[0].position) {
		first := m.delayed[0]
		m.delayed = m.delayed[1:]
		first.reply(first.body)
	}
	// Only a waiting client shrinks the set. A general shutdown would otherwise leave no monitors for the next start.
	if isComplete && !slices.Equal(chosen, named.Peers) && (len(chosen) >= len(named.Peers) || len(m.delayed) > 0 && !m.isQuorumWorking()) {
		m.proposeMonitors(chosen)
	}
}

// chooseMonitors returns the first candidates that work. isComplete is false while one that has not answered yet could add to them.
// After one failure it tries all candidates at once, because in a split each may take monitorTimeout.
func (m *monitorUpdater) chooseMonitors(candidates []protocol.PeerID) (chosen []protocol.PeerID, isComplete bool) {
	hasFailure, hasUnanswered := false, false
	for index, peer := range candidates {
		if len(chosen) == protocol.MonitorCount || index >= protocol.MonitorCount && !hasFailure {
			break
		}
		switch state := m.getState(peer); {
		case state.failureCount > 0:
			hasFailure = true
		case state.saved == 0:
			hasUnanswered = true
		default:
			chosen = append(chosen, peer)
		}
	}
	return chosen, len(chosen) == protocol.MonitorCount || !hasUnanswered
}

func (m *monitorUpdater) isQuorumWorking() bool {
	named := m.leader.GetLedger().GetMonitors().Peers
	working := slices.DeleteFunc(slices.Clone(named), func(peer protocol.PeerID) bool { return m.getState(peer).failureCount > 0 })
	return len(working) >= min(len(named), protocol.MonitorQuorum)
}

func (m *monitorUpdater) getState(peer protocol.PeerID) *monitorState {
	if index := slices.IndexFunc(m.states, func(state *monitorState) bool { return state.peer == peer }); index >= 0 {
		return m.states[index]
	}
	m.states = append(m.states, &monitorState{peer: peer})
	return m.states[len(m.states)-1]
}

func (m *monitorUpdater) proposeMonitors(peers []protocol.PeerID) {
	if m.isProposing || m.leader.GetLedger().GetFormat() < protocol.FormatVersioned {
		return
	}
	m.isProposing = true
	m.leader.ProposeCommand(protocol.Caller{ID: m.reactor.Self, Role: protocol.RolePeer}, &protocol.SetMonitors{Peers: peers}, maxProposalCount, func(reply protocol.Message) {
		m.isProposing = false
		if _, isApplied := reply.(*protocol.Done); isApplied {
			m.timer.RunWithin(0)
		}
	})
}

// isSaveDue also tells the former monitors of each change. They would otherwise validate a backup that still names them.
func (m *monitorUpdater) isSaveDue(state *monitorState, isMonitor bool) bool {
	applied, isTimeDue := m.leader.GetLedger(), m.reactor.GetNow() >= state.nextCallTime
	switch {
	case state.isCalling:
		return false
	case state.failureCount > 0:
		return isTimeDue
	case state.saved == 0 || state.saved < applied.GetMonitors().Position:
		return true
	default:
		return isMonitor && (state.saved < m.lastWrite || isTimeDue && state.saved < applied.GetTimeline().GetLastCommand().Position)
	}
}

func (m *monitorUpdater) saveRecord(state *monitorState) {
	applied := m.leader.GetLedger()
	commit := protocol.CommitPoint{Command: applied.GetTimeline().GetLastCommand(), Term: m.leader.GetTerm()}
	request := &protocol.SaveMonitorRecord{
		Record: protocol.MonitorRecord{Group: m.group, Commit: commit, Monitors: applied.GetMonitors()}, Replaced: state.replaced, Route: applied.GetGroupConfig(),
	}
	state.isCalling = true
	reactor.Call(m.reactor, state.peer, request, m.reactor.ScalePeerTimeout(state.peer, monitorTimeout), func(reply protocol.Message, err error) {
		switch kept, isKept := reply.(*protocol.MonitorRecord); {
		case !m.leader.IsCurrent():
		case err != nil:
			m.recordFailure(state)
		case isKept:
			m.checkKeptRecord(state, kept.Commit)
		default:
			*state = monitorState{peer: state.peer, replaced: commit, saved: commit.Command.Position, nextCallTime: m.reactor.GetNow() + monitorRefreshInterval}
			m.timer.RunWithin(0)
		}
	})
}

// checkKeptRecord lets the next call replace the record of another term, if the confirmed ledger includes its command.
// Otherwise the group has lost a committed entry, and resumed while this monitor was away.
func (m *monitorUpdater) checkKeptRecord(state *monitorState, kept protocol.CommitPoint) {
	m.leader.ConfirmRead(func(err *protocol.Error) {
		switch applied := m.leader.GetLedger(); {
		case err != nil || kept.Command.Position.GetGeneration() > applied.GetApplied().GetGeneration():
			m.recordFailure(state)
		case applied.GetTimeline().LacksCommand(kept.Command):
			m.recordFailure(state)
			m.reactor.Defer(func() { m.leader.DisqualifyGroup(state.peer) }) // The caller is processing the output of Raft.
		default:
			state.replaced, state.isCalling = kept, false
			m.timer.RunWithin(0)
		}
	})
}

func (m *monitorUpdater) recordFailure(state *monitorState) {
	state.isCalling, state.nextCallTime = false, m.reactor.GetNow()+m.reactor.AddJitter(monitorBackoff.GetDelay(state.failureCount))
	state.failureCount++
	m.timer.RunWithin(0)
}

// failReplies makes the waiting clients repeat their requests at the next leader, which saves their writes before it answers.
func (m *monitorUpdater) failReplies(err *protocol.Error) {
	for _, delayed := range m.delayed {
		delayed.reply(err)
	}
	m.delayed = nil
}

package peer

import (
	"errors"
	"syscall"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// departureDelay lets running requests end before the process of a peer that has left does.
	departureDelay         = 2 * time.Second
	evacuationPollInterval = 250 * time.Millisecond
)

var errLeft = errors.New("the peer has left the archive")

// applyRecordedState applies the state and the pause that a command recorded in the data directory, and completes a departure.
// An unreadable state counts as danger.
func (p *Peer) applyRecordedState() error {
	p.stateMutex.Lock()
	defer p.stateMutex.Unlock()
	if err := p.checkDisk(); err != nil {
		return err
	}
	state, err := p.disk.ReadState()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return err // That says nothing about the file, and the next maintenance reads it again.
	}
	if err != nil {
		state = protocol.PeerDanger
	}
	if p.hasDepartedEarlier.Load() && state < protocol.PeerLeaving {
		if err := p.recordEarlierDeparture(); err != nil {
			return err
		}
		if state, err = p.disk.ReadState(); err != nil {
			return err
		}
	}
	var mayLeave bool
	p.host.Run(func() {
		p.announceState(state)
		// A peer that has left cannot start again, so it first shows that it can announce a state. An expired one may not announce "left".
		mayLeave = p.isEmpty() && p.stateAnnouncer.isConfirmed() && (p.disk.Identity.CheckExpiry() == nil || p.node.IsRevoked())
	})
	p.limitMonitor.setPauseRecorded(p.disk.IsPauseRecorded())
	if state != protocol.PeerLeaving || !mayLeave {
		return nil
	}
	if err := fsutil.IgnoreUnwritable(p.disk.BeginDeparture()); err != nil {
		return err
	}
	err = p.disk.UpdateState(func(previous protocol.PeerState) protocol.PeerState {
		if state = previous; state == protocol.PeerLeaving { // A command may have cancelled the departure meanwhile.
			state = protocol.PeerLeft
		}
		return state
	})
	if err == nil {
		p.host.Run(func() { p.announceState(state) })
	}
	return err
}

// isEmpty reports whether the disk has no custody log, no copy, and no bytes that may be a copy. It must be called inside an event.
func (p *Peer) isEmpty() bool { return p.node.IsEmpty() && !p.disk.store.GetUsage().HasUnlabelledBytes }

// isSafe reports whether the disk is empty, and an evacuation has left no address on it that it must remove.
func (p *Peer) isSafe() bool { return p.isEmpty() && p.tableSaver.reductionErr == nil }

func (p *Peer) announceState(state protocol.PeerState) {
	if state == protocol.PeerActive && p.hasDepartedEarlier.Load() {
		state = protocol.PeerLeaving
	}
	if previous := p.node.Gossip.GetSelf().State; previous == state || previous == protocol.PeerLeft {
		return
	}
	p.logger.Info("state changed", "state", state.String())
	p.stateSince = p.host.Reactor.Clock.GetWallTime()
	if state == protocol.PeerLeft {
		p.node.Gossip.UpdateSelf(func(record *protocol.PeerRecord) {
			record.State, record.Revision = state, max(record.Revision, p.departureRevision)
		})
	} else {
		p.node.SetState(state)
	}
	p.stateAnnouncer.startAnnouncement()
	if state == protocol.PeerActive {
		p.recordReturnToService()
	}
	if state == protocol.PeerLeft {
		p.tableSaver.runAfterReduction(func() {}) // The addresses go at once, also if no peer acknowledges the state.
	}
}

// finishDeparture ends the process once other peers have acknowledged the state "left". It must be called inside an event.
func (p *Peer) finishDeparture() {
	p.runInBackground(p.disk.ConfirmDeparture, func(err error) {
		if err != nil {
			p.logger.Warn("recording the confirmation of the departure failed", "error", err)
		}
		p.tableSaver.runAfterReduction(func() { p.host.Reactor.RunAfter(departureDelay, func() { p.stop(errLeft) }) })
	})
}

func (p *Peer) handleDirectoryChange(change directory.Change) {
	if change.Kind == directory.ChangeOrder || change.Kind == directory.ChangePeer && change.Peer == p.GetID() {
		p.logEvacuation()
		p.host.Reactor.Defer(p.updateDefaultDomain)
	}
}

// logEvacuation logs when an evacuation starts and when the disk is empty, so that a script can switch the peer off.
func (p *Peer) logEvacuation() {
	if p.isEvacuationLogged == p.node.IsEvacuating() {
		return
	}
	p.isEvacuationLogged = !p.isEvacuationLogged
	if !p.isEvacuationLogged {
		p.logger.Info("evacuation withdrawn")
		p.evacuationTimer.Stop()
		return
	}
	p.logger.Info("evacuation started", "copy_count", p.node.Holder.GetStatus().CopyCount, "replica_count", p.node.Witness.GetStatus().ReplicaCount)
	hasDocuments := true
	p.evacuationTimer = p.host.Reactor.RunAfter(0, func() {
		if status := p.node.Holder.GetStatus(); hasDocuments && status.CopyCount == status.ParityCount {
			hasDocuments = false
			p.logger.Info("evacuation has handed off the listed documents", "parity_count", status.ParityCount)
		}
		switch {
		case p.tableSaver.isReductionDue():
			p.tableSaver.runAfterSave(func() {
				if p.isEvacuationLogged {
					p.evacuationTimer.Reset(0)
				}
			})
		case p.isSafe():
			p.logger.Info("evacuation complete: the disk has no copy and no custody log")
		default:
			p.evacuationTimer.Reset(evacuationPollInterval)
		}
	})
}

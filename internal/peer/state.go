package peer

import (
	"errors"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// departureDelay lets gossip carry the state "left" to other peers before the process ends.
	departureDelay         = 2 * time.Second
	evacuationPollInterval = 250 * time.Millisecond
)

var errLeft = errors.New("the peer has left the archive")

// applyRecordedState announces the state that a command recorded in the data directory, and completes a departure.
func (p *Peer) applyRecordedState() error {
	p.stateMutex.Lock()
	defer p.stateMutex.Unlock()
	if err := p.checkDisk(); err != nil {
		return err
	}
	state, err := p.disk.ReadState()
	if err != nil {
		return err
	}
	var isEmpty bool
	p.host.Run(func() {
		p.announceState(state)
		isEmpty = p.node.IsEmpty()
	})
	if state != protocol.PeerLeaving || !isEmpty {
		return nil
	}
	if err := p.disk.WriteState(protocol.PeerLeft); err != nil {
		return err
	}
	p.host.Run(func() { p.announceState(protocol.PeerLeft) })
	return nil
}

func (p *Peer) announceState(state protocol.PeerState) {
	if p.node.Gossip.GetSelf().State == state {
		return
	}
	p.logger.Info("state changed", "state", state.String())
	p.stateSince = p.host.Reactor.Clock.GetWallTime()
	p.node.SetState(state)
	if state == protocol.PeerLeft {
		p.tableSaver.runAfterReduction(func() { p.host.Reactor.RunAfter(departureDelay, func() { p.stop(errLeft) }) })
	}
}

func (p *Peer) handleDirectoryChange(change directory.Change) {
	if change.Kind == directory.ChangeOrder || change.Kind == directory.ChangePeer && change.Peer == p.GetID() {
		p.logEvacuation()
	}
}

// logEvacuation logs when an evacuation starts and when the disk is empty, so that a script can switch the peer off.
func (p *Peer) logEvacuation() {
	if p.isEvacuationLogged == p.node.IsEvacuating() {
		return
	}
	if p.isEvacuationLogged = !p.isEvacuationLogged; !p.isEvacuationLogged {
		p.logger.Info("evacuation withdrawn")
		p.evacuationTimer.Stop()
		return
	}
	p.logger.Info("evacuation started", "copy_count", p.node.Holder.GetStatus().CopyCount, "replica_count", p.node.Witness.GetStatus().ReplicaCount)
	p.evacuationTimer = p.host.Reactor.RunAfter(0, func() {
		switch {
		case p.tableSaver.isReductionDue():
			p.tableSaver.runAfterSave(func() {
				if p.isEvacuationLogged {
					p.evacuationTimer.Reset(0)
				}
			})
		case p.node.IsEmpty():
			p.logger.Info("evacuation complete: the disk has no copy and no custody log")
		default:
			p.evacuationTimer.Reset(evacuationPollInterval)
		}
	})
}

package peer

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"custody/internal/control"
	"custody/internal/directory"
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
	p.node.SetState(state)
	if state == protocol.PeerLeft {
		p.tableSaver.runAfterReduction(func() { p.host.Reactor.RunAfter(departureDelay, func() { p.stop(errLeft) }) })
	}
}

func (p *Peer) handleDirectoryChange(change directory.Change) {
	if change.Kind == directory.ChangeOrder || change.Kind == directory.ChangePeer && change.Peer == p.GetID() {
		p.updateUploadLimit()
		p.logEvacuation()
	}
}

// logEvacuation logs when an evacuation starts and when the disk is empty, so that a script can switch the peer off.
func (p *Peer) logEvacuation() {
	if p.isEvacuationLogged == p.node.IsFleeing() {
		return
	}
	if p.isEvacuationLogged = !p.isEvacuationLogged; !p.isEvacuationLogged {
		p.logger.Info("evacuation withdrawn")
		p.evacuationTimer.Stop()
		return
	}
	p.logger.Info("evacuation started", "copy_count", p.node.Holder.GetStatus().CopyCount, "seat_count", p.node.Witness.GetStatus().SeatCount)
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

// updateUploadLimit applies the volunteer's limit, except in danger.
func (p *Peer) updateUploadLimit() {
	limit := rate.Limit(p.config.Settings.MaxUpload)
	if limit == 0 || p.node.Gossip.GetSelf().State == protocol.PeerDanger || p.table.IsAlerted(p.GetID()) {
		limit = rate.Inf
	}
	p.limiter.SetLimit(limit)
}

func (p *Peer) answerControlRequest(request control.Request) (control.Report, error) {
	report, err := p.collectReport(request)
	select {
	case <-p.host.GetStopSignal():
		return control.Report{}, control.ErrNotRunning
	default:
		return report, err
	}
}

func (p *Peer) collectReport(request control.Request) (control.Report, error) {
	if err := p.applyRecordedState(); err != nil {
		return control.Report{}, err
	}
	report, err := awaitResult(p, func(deliver func(control.Report, error)) {
		p.tableSaver.runAfterReduction(func() {
			report := p.createReport()
			if !request.CheckReachability {
				deliver(report, nil)
				return
			}
			p.collectObservations(observerCount, true, func(observations []control.Observation) {
				report.Observations = observations
				deliver(report, nil)
			})
		})
	})
	p.addProcessCounters(&report.Status)
	return report, err
}

func (p *Peer) createReport() control.Report {
	report := control.Report{
		Status:         p.collectStatus(false),
		IsAlerted:      p.table.IsAlerted(p.GetID()),
		IsRevoked:      p.table.IsRevoked(p.GetID()),
		HasWitnessLog:  !p.node.Witness.IsEmpty(),
		OtherPeerCount: p.table.GetEligibleCount(),
	}
	if p.table.IsEligible(p.GetID()) {
		report.OtherPeerCount--
	}
	for _, damaged := range p.node.Holder.GetStatus().Damaged {
		report.Damaged = append(report.Damaged, control.DamagedCopy{Copy: damaged.Copy, Damage: damaged.Damage})
	}
	return report
}

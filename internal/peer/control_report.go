package peer

import (
	"cmp"
	"errors"

	"custody/internal/peer/control"
	"custody/internal/protocol"
)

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
	if err := p.applyDamageOrders(request); err != nil {
		return control.Report{}, err
	}
	if _, err := awaitResult(p, func(deliver func(struct{}, error)) {
		p.stateAnnouncer.runAfterConfirmation(func() { deliver(struct{}{}, nil) })
	}); err != nil {
		return control.Report{}, err
	}
	report, err := awaitResult(p, func(deliver func(control.Report, error)) {
		p.tableSaver.runAfterReduction(func() {
			report := p.createReport()
			if !request.CheckReachability {
				deliver(report, nil)
				return
			}
			p.collectObservations(func(observations []control.Observation) {
				report.Observations = observations
				deliver(report, nil)
			})
		})
	})
	report.HasSegmentLimit = p.host.Endpoint.HasSegmentLimit()
	report.Traffic, report.IsPausing, report.PagePort = p.limitMonitor.getTraffic(), p.limitMonitor.isPausing.Load(), p.config.PagePort
	p.addProcessCounters(&report.Status)
	return report, err
}

func (p *Peer) applyDamageOrders(request control.Request) (err error) {
	if request.DiscardDamaged {
		err = p.disk.store.DiscardDamagedLabels()
		p.host.Run(func() { p.node.Holder.DiscardDamaged(request.DiscardedCopies) })
	}
	if request.ClearDamage {
		p.host.Run(p.node.Holder.ClearDamage)
		err = errors.Join(err, p.disk.saveDamageRecord(), p.disk.store.ClearZeroedLabels())
	}
	return err
}

func (p *Peer) createReport() control.Report {
	report := control.Report{
		Status:             p.collectStatus(false),
		IsAlerted:          p.table.Peers.IsAlerted(p.GetID()),
		IsDraining:         p.table.Orders.IsDraining(p.GetID()),
		IsRevoked:          p.table.Orders.IsRevoked(p.GetID()),
		IsOutdated:         p.table.Orders.GetTargetFormat() > protocol.NewestFormat,
		IsStateUnconfirmed: !p.stateAnnouncer.isConfirmed(),
		HasWitnessLog:      !p.node.Witness.IsEmpty(),
		OtherPeerCount:     p.table.Peers.GetEligibleCount(),
	}
	if p.table.Peers.IsEligible(p.GetID()) {
		report.OtherPeerCount--
	}
	if err := cmp.Or(p.disk.wipeErr, p.disk.witnessLogErr, p.tableSaver.reductionErr); err != nil {
		report.WriteError = err.Error()
	}
	copies := p.node.Holder.GetStatus()
	report.DamagedLabelCount = copies.DamagedLabelCount
	report.HasUnlabelledBytes = p.node.Holder.IsEmpty() && p.disk.store.GetUsage().HasUnlabelledBytes
	report.HasZeroedLabels = p.disk.store.HasZeroedLabels()
	for _, damaged := range copies.Damaged {
		report.Damaged = append(report.Damaged, control.DamagedCopy{Copy: damaged.Copy, Damage: damaged.Damage, AwaitsRebuild: damaged.AwaitsRebuild})
	}
	return report
}

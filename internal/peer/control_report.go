package peer

import (
	"custody/internal/peer/control"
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

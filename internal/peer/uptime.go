package peer

import (
	"time"

	"custody/internal/core/membership"
)

// uptimeSaveInterval is the most running time that counts as an absence after a crash.
const uptimeSaveInterval = 10 * time.Minute

// scheduleUptimeSave must be called inside an event.
func (p *Peer) scheduleUptimeSave() {
	p.host.Reactor.RunAfter(uptimeSaveInterval, func() {
		uptime := p.node.GetUptime()
		p.tasks.Go(func() {
			p.saveUptime(uptime)
			p.limitMonitor.saveUnlimitedUsage()
		})
		p.scheduleUptimeSave()
	})
}

func (p *Peer) saveUptime(uptime membership.Uptime) {
	if p.checkDisk() != nil {
		return
	}
	if err := p.disk.WriteUptime(uptime); err != nil {
		p.logger.Info("saving the uptime failed, so a restart will count it as an absence", "error", err)
	}
}

package peer

import (
	"time"

	"golang.org/x/time/rate"

	"custody/internal/core/directory"
	"custody/internal/core/membership"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	expiryCheckInterval   = time.Minute
	expiryWarningInterval = 24 * time.Hour
)

// maintainCertificate serves renewals. An expired peer keeps running and keeps its copies, and announces where it can be renewed.
func (p *Peer) maintainCertificate() {
	r, subject := p.host.Reactor, p.disk.Identity
	reactor.Handle(r, func(request reactor.Request, _ *protocol.GetCertificate) {
		request.Reply(&protocol.PeerCertificate{Certificate: []byte(subject.GetCertificate())})
	})
	reactor.Handle(r, func(request reactor.Request, renewal *protocol.RenewCertificate) {
		p.answerInBackground(request, func() (protocol.Message, error) {
			return &protocol.Done{}, p.renewCertificate(string(renewal.Certificate))
		})
	})
	reactor.Handle(r, func(request reactor.Request, announcement *protocol.AnnounceRecord) {
		if refusal := checkAnnouncement(p.table, request.Caller, announcement.Record); refusal != nil {
			request.Reply(refusal)
			return
		}
		p.table.Peers.MergePeer(announcement.Record)
		request.Reply(&protocol.Done{})
	})
	warnings := rate.Sometimes{Interval: expiryWarningInterval}
	var timer *reactor.Timer
	timer = r.RunAfter(0, func() {
		timer.Reset(expiryCheckInterval)
		certificate := subject.GetDescription()
		if warning := certificate.GetExpiryWarning(); warning != "" {
			warnings.Do(func() { p.logger.Warn("the certificate needs renewal", "reason", warning) })
		}
		if certificate.HasExpired() {
			p.node.Gossip.UpdateSelf(func(*protocol.PeerRecord) {}) // The higher revision replaces a report of absence, which loses the address.
		}
	})
	p.table.Observe(func(change directory.Change) {
		if change.Kind == directory.ChangePeer && change.Peer == p.GetID() && subject.CheckExpiry() != nil {
			p.announceRecord()
		}
	})
}

// checkAnnouncement keeps an expired peer from retiring itself, which would give up its copies, and from returning after it has left.
func checkAnnouncement(table *directory.Table, caller protocol.Caller, record protocol.PeerRecord) *protocol.Error {
	known, _ := table.Peers.GetPeer(caller.ID)
	switch {
	case record.ID != caller.ID:
		return protocol.NewError(protocol.CodeInvalid, "the record has ID %s, expected %s", record.ID, caller.ID)
	case caller.IsRestricted() && (record.State == protocol.PeerLeft) != (known.State == protocol.PeerLeft):
		return protocol.NewCredentialDenial(caller)
	}
	return nil
}

func (p *Peer) announceRecord() {
	r := p.host.Reactor
	sentCount := 0
	for id := range membership.DrawPeers(r.Random, p.table) {
		if sentCount == ownRecordFanout {
			break
		}
		if id != p.GetID() && !p.table.Peers.IsAbsent(id) {
			r.Notify(id, &protocol.AnnounceRecord{Record: p.node.Gossip.GetSelf()})
			sentCount++
		}
	}
}

// renewCertificate replaces the open connections, on which the other sides know only the previous certificate.
func (p *Peer) renewCertificate(certificate string) error {
	if err := p.disk.RenewCertificate(certificate); err != nil {
		return err
	}
	p.host.Endpoint.DrainConnections()
	p.host.Endpoint.Flush()
	return nil
}

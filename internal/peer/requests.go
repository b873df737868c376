package peer

import (
	"custody/internal/core/gather"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// maxBackgroundRequestCount bounds the control requests that wait for the disk or the network.
const maxBackgroundRequestCount = 64

// registerHandlers adds the requests that concern the process itself: its status, its sockets and its certificate.
func (p *Peer) registerHandlers() {
	r := p.host.Reactor
	p.node.HandleRequests(requestDisk{p})
	gather.StartService(gather.Config{Reactor: r, Table: p.table, Router: p.node.Router, VerifySignature: p.disk.Identity.VerifySignature})
	reactor.Handle(r, p.handleGetPeerStatus)
	reactor.Handle(r, p.handleDialBack)
}

// admitSlowRequest counts a request in backgroundRequestCount, or refuses it.
func (p *Peer) admitSlowRequest(request reactor.Request) bool {
	if p.backgroundRequestCount == maxBackgroundRequestCount {
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d slow requests", p.GetID(), maxBackgroundRequestCount))
		return false
	}
	p.backgroundRequestCount++
	return true
}

// answerInBackground replies with the result of answer, which may block.
func (p *Peer) answerInBackground(request reactor.Request, answer func() (protocol.Message, error)) {
	if !p.admitSlowRequest(request) {
		return
	}
	var reply protocol.Message
	p.runInBackground(func() (err error) {
		reply, err = answer()
		return err
	}, func(err error) {
		p.backgroundRequestCount--
		if err != nil {
			reply = protocol.ConvertError(err)
		}
		request.Reply(reply)
	})
}

// answerAfterSave runs answer once the directory has been written, or the write has failed.
func (p *Peer) answerAfterSave(request reactor.Request, answer func()) {
	if p.admitSlowRequest(request) {
		p.tableSaver.runAfterSave(func() {
			p.backgroundRequestCount--
			answer()
		})
	}
}

// requestDisk implements node.RequestDisk.
type requestDisk struct{ peer *Peer }

func (d requestDisk) SaveOrders(done func(isSaved bool)) {
	d.peer.tableSaver.runAfterOrderSave(func() { done(!d.peer.tableSaver.hasFailed) })
}

func (d requestDisk) ProbeCopies(refs []protocol.CopyRef, done func([]protocol.Code, error)) {
	codes, succeededCount := make([]protocol.Code, len(refs)), 0
	d.peer.runInBackground(func() (err error) {
		for ; succeededCount < len(refs); succeededCount++ {
			if codes[succeededCount], err = d.peer.probeCopy(refs[succeededCount]); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		d.peer.recordProbes(refs[:succeededCount], refs[succeededCount:min(succeededCount+1, len(refs))])
		done(codes, err)
	})
}

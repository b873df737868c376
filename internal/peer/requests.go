package peer

import (
	"errors"
	"io"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

// maxBackgroundRequestCount bounds the control requests that wait for the disk or the network.
const maxBackgroundRequestCount = 64

func (p *Peer) registerHandlers() {
	r := p.host.Reactor
	reactor.Handle(r, p.handleDirectoryPush)
	reactor.Handle(r, p.handleGetPeerStatus)
	reactor.Handle(r, p.handleDialBack)
	reactor.Handle(r, p.handleFindRetiredPeers)
	reactor.Handle(r, func(request reactor.Request, query *protocol.VerifyCopies) {
		p.answerInBackground(request, func() (protocol.Message, error) { return p.findAbsentCopies(query.Copies) })
	})
	reactor.Handle(r, func(request reactor.Request, _ *protocol.GetCertificate) {
		request.Reply(&protocol.PeerCertificate{Certificate: []byte(p.disk.Identity.GetCertificate())})
	})
	reactor.Handle(r, func(request reactor.Request, renewal *protocol.RenewCertificate) {
		p.answerInBackground(request, func() (protocol.Message, error) {
			return &protocol.Done{}, p.disk.RenewCertificate(string(renewal.Certificate))
		})
	})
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
func (p *Peer) answerAfterSave(request reactor.Request, answer func(isSaved bool)) {
	if p.admitSlowRequest(request) {
		p.tableSaver.runAfterSave(func() {
			p.backgroundRequestCount--
			answer(!p.tableSaver.hasFailed)
		})
	}
}

// confirmAfterSave replies Done once the directory is durable, or an error if it cannot be written.
func (p *Peer) confirmAfterSave(request reactor.Request) {
	p.answerAfterSave(request, func(isSaved bool) {
		if isSaved {
			request.Reply(&protocol.Done{})
		} else {
			request.Reply(protocol.NewError(protocol.CodeIneligible, "peer %s cannot write its directory file", p.GetID()))
		}
	})
}

// handleDirectoryPush replaces the handler of the gossip. The administrator's orders take effect at once, but are
// confirmed only when they are durable. That includes one that gossip has just delivered, and that is not yet saved.
func (p *Peer) handleDirectoryPush(request reactor.Request, entries *protocol.DirectoryEntries) {
	reply := p.node.Gossip.AnswerPush(request.Caller, entries)
	if _, isMerged := reply.(*protocol.Done); isMerged && request.Caller.Role == protocol.RoleAdministrator {
		p.confirmAfterSave(request)
	} else {
		request.Reply(reply)
	}
}

func (p *Peer) findAbsentCopies(refs []protocol.CopyRef) (*protocol.AbsentCopies, error) {
	if len(refs) > protocol.MaxCopyRefCount {
		return nil, protocol.NewError(protocol.CodeInvalid, "request names %d copies, expected at most %d", len(refs), protocol.MaxCopyRefCount)
	}
	absent := &protocol.AbsentCopies{}
	for _, ref := range refs {
		err := p.disk.store.CopyRange(io.Discard, p.getGroup(ref.Object), ref, 0, 1)
		if errors.Is(err, blobstore.ErrReadFailed) {
			return nil, err // It does not show that the copy is absent.
		}
		switch protocol.GetCode(err) {
		case protocol.CodeOK:
		case protocol.CodeCorrupt:
			absent.Copies, absent.Corrupt = append(absent.Copies, ref), append(absent.Corrupt, ref)
		case protocol.CodeSuperseded, protocol.CodeMissing:
			absent.Copies = append(absent.Copies, ref)
		default:
			return nil, err
		}
	}
	return absent, nil
}

package node

import (
	"cmp"
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// maxDiskRequestCount bounds the control requests that wait for the RequestDisk.
const maxDiskRequestCount = 64

// RequestDisk performs the I/O of the requests that HandleRequests answers. Each callback runs as an event.
type RequestDisk interface {
	// SaveOrders runs done once the directory's orders are durable, or the write has failed.
	SaveOrders(done func(isSaved bool))
	// ProbeCopies reads the start of each copy, and passes CodeOK, CodeMissing or CodeCorrupt for each to done.
	// An I/O error fails the whole call, because it does not show that a copy is absent.
	ProbeCopies(refs []protocol.CopyRef, done func([]protocol.Code, error))
}

type requestServer struct {
	*Node
	disk             RequestDisk
	diskRequestCount int
}

// HandleRequests makes the node accept an administrator's orders, and answer the checks of clients.
func (n *Node) HandleRequests(disk RequestDisk) {
	s := &requestServer{Node: n, disk: disk}
	reactor.Handle(n.reactor, s.handleDirectoryPush)
	reactor.Handle(n.reactor, s.handleVerifyCopies)
	reactor.Handle(n.reactor, s.handleFindRetiredPeers)
}

// answerAfterDisk runs start unless too many requests are waiting. start must call reply once.
func (s *requestServer) answerAfterDisk(request reactor.Request, start func(reply func(protocol.Message))) {
	if s.diskRequestCount == maxDiskRequestCount {
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d slow requests", s.reactor.Self, maxDiskRequestCount))
		return
	}
	s.diskRequestCount++
	start(func(reply protocol.Message) {
		s.diskRequestCount--
		request.Reply(reply)
	})
}

// handleDirectoryPush replaces the handler of the gossip. The administrator's orders take effect at once, but are
// confirmed only when they are durable. That includes one that gossip has just delivered, and that is not yet saved.
func (s *requestServer) handleDirectoryPush(request reactor.Request, entries *protocol.DirectoryEntries) {
	answer := s.Gossip.AnswerPush(request.Caller, entries)
	if _, isMerged := answer.(*protocol.Done); !isMerged || request.Caller.Role != protocol.RoleAdministrator {
		request.Reply(answer)
		return
	}
	s.answerAfterDisk(request, func(reply func(protocol.Message)) {
		s.disk.SaveOrders(func(isSaved bool) {
			if !isSaved {
				answer = protocol.NewError(protocol.CodeIneligible, "peer %s cannot write its directory file", s.reactor.Self)
			}
			reply(answer)
		})
	})
}

func (s *requestServer) handleVerifyCopies(request reactor.Request, query *protocol.VerifyCopies) {
	if len(query.Copies) > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "request names %d copies, expected at most %d", len(query.Copies), protocol.MaxCopyRefCount))
		return
	}
	s.answerAfterDisk(request, func(reply func(protocol.Message)) {
		s.disk.ProbeCopies(query.Copies, func(codes []protocol.Code, err error) {
			if err != nil {
				reply(protocol.ConvertError(err))
				return
			}
			absent := &protocol.AbsentCopies{}
			for index, ref := range query.Copies {
				// The probe reads only the start of a copy.
				damage, isSuspected := s.Holder.Inventory.GetKnownDamage(ref)
				if codes[index] == protocol.CodeOK && isSuspected {
					reply(protocol.NewError(protocol.CodeOverloaded, "peer %s is reading object %s again after a failed read", s.reactor.Self, ref.Object))
					return
				}
				codes[index] = cmp.Or(codes[index], damage)
				if codes[index] != protocol.CodeOK {
					absent.Copies = append(absent.Copies, ref)
					s.Holder.Scrubber.ReportFailedProbe(ref, codes[index])
				} else if s.Holder.IsCopyOverdue(ref) {
					absent.Overdue = append(absent.Overdue, ref)
				}
				if codes[index] == protocol.CodeCorrupt {
					absent.Corrupt = append(absent.Corrupt, ref)
				}
			}
			reply(absent)
		})
	})
}

func (s *requestServer) handleFindRetiredPeers(request reactor.Request, query *protocol.FindRetiredPeers) {
	if len(query.Peers) > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "request names %d peers, expected at most %d", len(query.Peers), protocol.MaxCopyRefCount))
		return
	}
	request.Reply(&protocol.RetiredPeers{Peers: slices.DeleteFunc(query.Peers, func(id protocol.PeerID) bool { return !s.table.Peers.IsRetired(id) })})
}

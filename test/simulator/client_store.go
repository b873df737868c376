package simulator

import (
	"time"

	"custody/internal/protocol"
)

// storeCall is one store of some objects of a group, across its attempts.
type storeCall struct {
	*client
	operations []*operation
	request    protocol.PrepareStore
	deadline   time.Duration
	// hasStreamed is set by the first stream, and isInDoubt while the last stream may have committed.
	hasStreamed, isInDoubt bool
	done                   func()
}

// storeObjects stores new values of size bytes in distinct objects of one group.
func (cl *client) storeObjects(objects []protocol.ObjectID, size int64, isConditional bool, done func()) []*operation {
	call := &storeCall{client: cl, deadline: cl.cluster.GetNow() + operationTimeout, done: done}
	call.request.Token = cl.createToken(objects[0])
	for _, object := range objects {
		op, precondition := cl.beginWrite(kindStore, object, isConditional)
		name := protocol.SealedName{}.AppendSegment(append(make([]byte, cl.cluster.namePadding), object[:]...))
		call.operations = append(call.operations, op)
		call.request.Items = append(call.request.Items, protocol.StoreItem{
			Object: object, Name: name, Size: size, Digest: op.value.getDigest(), Precondition: precondition,
		})
	}
	call.prepareAttempt()
	return call.operations
}

func (s *storeCall) prepareAttempt() {
	if s.cluster.GetNow() >= s.deadline {
		s.failStore()
		return
	}
	s.request.Attempt.Number++
	request, object := s.request, s.operations[0].object
	callGroup(s.client, object, &request, s.deadline, func(reply protocol.Message, err error) {
		switch reply := reply.(type) {
		case *protocol.Outcome:
			s.finishStore(reply.Transfer, reply.Codes)
		case *protocol.Prepared:
			s.isInDoubt = false
			s.streamObjects(reply)
		default:
			if protocol.GetCode(err) == protocol.CodeOutcomeUnknown && !s.hasStreamed {
				s.request.Token.Since = s.router.GetApplied(s.cluster.getGroup(object))
			}
			s.scheduleRetry(s.prepareAttempt)
		}
	})
}

func (s *storeCall) streamObjects(prepared *protocol.Prepared) {
	header := protocol.StreamHeader{Group: s.cluster.getGroup(s.operations[0].object), Transfer: prepared.Transfer, Purpose: protocol.PurposeStore}
	for index, item := range s.request.Items {
		if prepared.Codes[index] == protocol.CodeOK {
			header.Labels = append(header.Labels, protocol.Label{
				Object: item.Object, Transfer: prepared.Transfer, Version: protocol.Version(prepared.Transfer), Size: item.Size, Digest: item.Digest,
			})
		}
	}
	if len(header.Labels) == 0 {
		s.finishStore(prepared.Transfer, prepared.Codes)
		return
	}
	s.hasStreamed, s.isInDoubt = true, true
	handleResult := func(reply protocol.Message, err error) {
		if outcome, err := protocol.CastReply[*protocol.Outcome](reply, err); err == nil {
			s.finishStore(outcome.Transfer, outcome.Codes)
			return
		}
		s.request.Avoid = append(s.request.Avoid, prepared.Receiver)
		s.scheduleRetry(s.prepareAttempt)
	}
	readSource := func(int) bool { return true }
	s.cluster.openStream(s.process, prepared.Receiver, header, readSource, handleResult)
	if s.cluster.DrawChance(s.cluster.Conditions.DuplicateProbability) {
		s.process.Reactor.RunAfter(s.cluster.DrawDuration(0, time.Second), func() {
			s.cluster.openStream(s.process, prepared.Receiver, header, readSource, func(protocol.Message, error) {})
		})
	}
}

func (s *storeCall) finishStore(transfer protocol.TransferID, codes []protocol.Code) {
	for index, op := range s.operations {
		if codes[index] == protocol.CodeOK {
			s.lastSeen[op.object] = versionedValue{protocol.Version(transfer), op.value}
		}
		s.endOperation(op, convertCode(codes[index]))
	}
	s.done()
}

func (s *storeCall) failStore() {
	for _, op := range s.operations {
		if s.isInDoubt {
			s.endOperation(op, resultUnknown)
		} else {
			s.endOperation(op, resultRefused)
		}
	}
	s.done()
}

package holder

import (
	"custody/internal/protocol"
	"custody/internal/routing"
)

// incomingTransfer is the receiver's side of one transfer.
type incomingTransfer struct {
	transferKey
	sender  protocol.PeerID
	purpose protocol.Purpose
	stream  IncomingStream
}

// AcceptStream receives one transfer: bytes, then keys, then Commit. It always ends with stream.Finish.
func (h *Holder) AcceptStream(caller protocol.Caller, header *protocol.StreamHeader, stream IncomingStream) {
	incoming, err := h.admitStream(caller, header)
	if err != nil {
		stream.Finish(err)
		return
	}
	if header.Leader != 0 {
		h.router.SuggestLeader(header.Group, header.Leader)
	}
	r := &incomingTransfer{transferKey: transferKey{header.Group, header.Transfer}, sender: caller.ID, purpose: header.Purpose, stream: stream}
	h.admission.streams[r.transferKey] = true
	h.admission.streamed.objectCount += incoming.objectCount
	h.admission.streamed.byteCount += incoming.byteCount
	stream.ReceiveBytes(func(verified []protocol.Label, err error) {
		h.admission.streamed.objectCount -= incoming.objectCount
		h.admission.streamed.byteCount -= incoming.byteCount
		if err == nil && len(verified) == 0 {
			err = protocol.NewError(protocol.CodeCorrupt, "no object of transfer %d matches its digest", r.transfer)
		}
		if refusal := h.checkEligibility(r.group); err == nil && refusal != nil {
			err = refusal
		}
		if err != nil {
			// No key has reached the disk, so the bytes are not a copy.
			h.finishIncoming(r, protocol.ConvertError(err))
			h.abortTransfer(r.group, r.transfer, func() {})
			return
		}
		h.storeKeys(r, verified)
	})
}

// admitStream checks a header and claims capacity for its objects.
func (h *Holder) admitStream(caller protocol.Caller, header *protocol.StreamHeader) (load, *protocol.Error) {
	if err := protocol.Authorize(caller, header); err != nil {
		return load{}, err
	}
	if (header.Purpose == protocol.PurposeStore) == (caller.Role == protocol.RolePeer) {
		return load{}, protocol.NewError(protocol.CodeDenied, "role %s may not send a transfer with purpose %d", caller.Role, header.Purpose)
	}
	incoming, err := h.validateLabels(header)
	if err != nil {
		return load{}, err
	}
	// A finished copy is never replaced: its Commit may be in flight.
	if h.admission.streams[transferKey{header.Group, header.Transfer}] || h.inventory.findBatch(header.Group, header.Transfer) != nil {
		return load{}, protocol.NewError(protocol.CodeSuperseded, "peer %s has already received transfer %d", h.reactor.Self, header.Transfer)
	}
	if header.Purpose == protocol.PurposeStore {
		h.admission.releaseAssignment(header.Group)
	}
	if h.admission.releaseReservation(caller.ID, header.Group, incoming.byteCount) {
		return incoming, h.checkEligibility(header.Group)
	}
	return incoming, h.checkCapacity(&protocol.Offer{
		Group: header.Group, Purpose: header.Purpose, ObjectCount: incoming.objectCount, ByteCount: incoming.byteCount,
	})
}

func (h *Holder) validateLabels(header *protocol.StreamHeader) (load, *protocol.Error) {
	total := load{objectCount: len(header.Labels)}
	if total.objectCount == 0 || total.objectCount > protocol.MaxBatchCount {
		return load{}, protocol.NewError(protocol.CodeInvalid, "transfer has %d objects, expected 1 to %d", total.objectCount, protocol.MaxBatchCount)
	}
	groupCount, seen := h.table.GetArchive().GroupCount, make(map[protocol.ObjectID]bool, total.objectCount)
	for _, label := range header.Labels {
		if label.Transfer != header.Transfer || label.Object.GetGroup(groupCount) != header.Group ||
			label.Size < 0 || label.Size > protocol.MaxObjectSize || seen[label.Object] {
			return load{}, protocol.NewError(protocol.CodeInvalid,
				"label of object %s with size %d is not valid in transfer %d of group %d", label.Object, label.Size, header.Transfer, header.Group)
		}
		seen[label.Object] = true
		total.byteCount += label.Size
	}
	return total, nil
}

// storeKeys turns the received bytes into copies. From here on only a verdict removes them.
func (h *Holder) storeKeys(r *incomingTransfer, verified []protocol.Label) {
	tenure := h.drawTenure()
	if r.purpose != protocol.PurposeRotation {
		tenure = h.drawFirstTenure(r.group)
	}
	b := h.addBatch(r.group, r.transfer, verified, tenure)
	b.sender, b.isCommitting = r.sender, true
	r.stream.WriteKeys(func(err error) {
		if err != nil {
			h.reactor.Logger.Error("storing a transfer failed", "group", r.group, "error", err)
			h.finishCommit(r, b, nil, err)
			return
		}
		commit := &protocol.Commit{Transfer: r.transfer, Objects: make([]protocol.VerifiedObject, len(verified))}
		for index, label := range verified {
			commit.Objects[index] = protocol.VerifiedObject{Object: label.Object, Digest: label.Digest}
		}
		routing.Call(h.router, r.group, commit, h.reactor.ScaleTimeout(commandTimeout), func(outcome *protocol.Outcome, err error) { h.finishCommit(r, b, outcome, err) })
	})
}

func (h *Holder) finishCommit(r *incomingTransfer, b *batch, outcome *protocol.Outcome, err error) {
	b.isCommitting = false
	if err != nil {
		h.requestCheck(b, 0)
		h.finishIncoming(r, protocol.ConvertError(err))
		return
	}
	committedCount := 0
	for _, code := range outcome.Codes {
		if code == protocol.CodeOK {
			committedCount++
		}
	}
	h.recordGroupResult(b.group, nil)
	h.counters.ReceivedCount += uint64(committedCount)
	if committedCount == len(b.copies) {
		for _, held := range b.copies {
			if held.state == stateUnconfirmed {
				held.setState(stateCurrent)
			}
		}
	}
	if committedCount != len(b.copies) || b.needsCheck {
		h.requestCheck(b, 0)
	}
	if outcome.KeptHolder || h.isWitness(r.group) {
		h.expediteBatch(b)
	}
	h.requestScheduling()
	h.finishIncoming(r, outcome)
}

func (h *Holder) finishIncoming(r *incomingTransfer, reply protocol.Message) {
	delete(h.admission.streams, r.transferKey)
	r.stream.Finish(reply)
}

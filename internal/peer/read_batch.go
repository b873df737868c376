package peer

import (
	"custody/internal/network/stream"
	"custody/internal/protocol"
)

// maxActiveReadBatchCount is a limit of its own, so that batches take no slot from single reads.
const maxActiveReadBatchCount = 16

// readConfirmation is the group's answer for one object of a batch.
type readConfirmation struct {
	confirmedCopy
	err error
}

func (p *Peer) serveReadBatch(exchange stream.Exchange, request *protocol.ReadBatchRequest) {
	objectCount := len(request.Objects)
	if objectCount == 0 || objectCount > protocol.MaxReadBatchCount {
		// The connection closes whatever the result.
		_ = exchange.WriteMessage(protocol.NewError(protocol.CodeInvalid,
			"read batch has %d objects, expected 1 to %d", objectCount, protocol.MaxReadBatchCount))
		return
	}
	defer p.reads.batchCount.Add(-1)
	var confirmations []readConfirmation
	var batchErr error
	if p.reads.batchCount.Add(1) > maxActiveReadBatchCount {
		batchErr = protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d read batches", p.GetID(), maxActiveReadBatchCount)
	} else {
		confirmations, batchErr = p.confirmReads(request.Objects)
	}
	stream.ServeReadBatch(exchange, objectCount, func(part stream.Exchange, index int) {
		err := batchErr
		if err == nil {
			err = confirmations[index].err
		}
		if err == nil {
			single := &protocol.ReadRequest{Object: request.Objects[index], Length: request.Length}
			err = p.sendConfirmed(part, single, confirmations[index].confirmedCopy)
		}
		if err != nil {
			p.refuseRead(part, err)
		}
	})
}

// confirmReads asks about all objects in one event. The questions to one leader therefore share a write and a ReadIndex round.
func (p *Peer) confirmReads(objects []protocol.ObjectID) ([]readConfirmation, error) {
	return awaitResult(p, func(deliver func([]readConfirmation, error)) {
		confirmations, remainingCount := make([]readConfirmation, len(objects)), len(objects)
		for index, object := range objects {
			p.startConfirmation(object, func(confirmed confirmedCopy, err error) {
				confirmations[index] = readConfirmation{confirmed, err}
				if remainingCount--; remainingCount == 0 {
					deliver(confirmations, nil)
				}
			})
		}
	})
}

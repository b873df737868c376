package simulator

import (
	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// columnDownload is a client's request for one shard.
type columnDownload struct {
	cancel func()
	label  protocol.Label // Of the bytes that have arrived.
	// memberDigests has, by stripe, the recorded member at the time of the request. Its column stays valid after its version has ended.
	memberDigests map[protocol.StripeID]protocol.Digest
}

// RequestColumn implements operation.Downloader.
func (r *readCall) RequestColumn(peer protocol.PeerID, request *protocol.ColumnRequest, done func(*protocol.ColumnHeader, error)) clientcore.Exchange {
	r.cluster.counts["column request of a client"]++
	started, requested := &columnDownload{}, request.Columns[0]
	table := r.cluster.oracle.groups[request.Group].ledger.GetStripes()
	if stripe := table.FindStripe(requested.Stripe); stripe != nil {
		if member := table.GetMember(stripe, requested.Object.GetSlot()); member != nil {
			started.memberDigests = map[protocol.StripeID]protocol.Digest{stripe.ID: member.Label.Digest}
		}
	}
	started.cancel = r.cluster.requestColumns(r.process, peer, request, func(replies []columnReply) {
		started.label = replies[0].label
		done(replies[0].header, replies[0].err)
	})
	return started
}

// GetByteCount implements operation.Exchange.
func (*columnDownload) GetByteCount() int64 { return 0 }

// Cancel implements operation.Exchange.
func (d *columnDownload) Cancel() { d.cancel() }

// decodeBody sets the body of an Open that has decoded. It fails the run unless the real code would compute that version from what has arrived.
func (r *readCall) decodeBody() {
	decoding := r.read.GetDecoding()
	if decoding == nil {
		return
	}
	listed, hasKey := map[protocol.ObjectID]protocol.Label{}, false
	for _, shard := range decoding.Stripe.Shards {
		listed[shard.Label.Object] = shard.Label
		if shard.Label.Object == decoding.Label.Object {
			hasKey = shard.Label.Digest == decoding.Label.Digest && shard.Key != protocol.MemberKey{}
		} else if shard.Key != (protocol.MemberKey{}) {
			r.cluster.failRun("the reader of %s has the key of %s", decoding.Label.Object, shard.Label.Object)
		}
	}
	served := map[protocol.ObjectID]bool{}
	for _, source := range decoding.Sources {
		download := source.Exchange.(*columnDownload)
		label := download.label
		isMember := label.Digest == listed[label.Object].Digest || label.Digest == download.memberDigests[decoding.Stripe.ID]
		// A parity object that was derived again during the read has the same bytes, so only its stripe matters.
		if label.Object == source.Shard && (label.Object.IsParity() && label.Object.GetStripe() == decoding.Stripe.ID || isMember) {
			served[label.Object] = true
		}
	}
	if expected := decoding.Stripe.ColumnSlots.CountSlots(); !hasKey || len(served) != expected || len(decoding.Sources) != expected {
		r.cluster.failRun("E3: a read decodes %+v from %d shards of stripe %s with hasKey %t, expected %d shards and the key", decoding.Label, len(served), decoding.Stripe.ID, hasKey, expected)
	}
	r.cluster.counts["decoding"]++
	r.body = decoding.Label
}

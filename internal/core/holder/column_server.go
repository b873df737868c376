package holder

import "custody/internal/protocol"

// ServeColumns answers each column of request in order, or returns the reason for which it answers none.
// The key of a member exists here only in its answer, and so reaches neither the disk nor another request.
func (s *ReadServer) ServeColumns(requester protocol.Caller, request *protocol.ColumnRequest, respond ReadResponder) *protocol.Error {
	if err := validateColumns(requester, request, s.table.GetArchive().GroupCount); err != nil {
		return err
	}
	reads := make([]protocol.ReadRequest, len(request.Columns))
	for index, column := range request.Columns {
		reads[index] = protocol.ReadRequest{Object: column.Object, Offset: request.Offset, Length: request.Length}
	}
	slot, refusal := s.limiter.admitColumns(request, s.GetRate())
	if refusal != nil {
		s.answerInOrder(reads, repeatRefusal(refusal, len(reads)), respond, func() {})
		return nil
	}
	query := &protocol.ConfirmColumns{Requester: requester, Transfer: request.Transfer, Columns: request.Columns}
	s.confirmColumns(request.Group, query, nil, func(confirmations []confirmation) {
		for index := range confirmations {
			confirmations[index].isForDerivation, confirmations[index].isAwaited = request.Transfer != 0, request.IsAwaited
		}
		s.answerInOrder(reads, confirmations, respond, func() { s.limiter.releaseSlot(slot) })
	})
	return nil
}

func validateColumns(requester protocol.Caller, request *protocol.ColumnRequest, groupCount int) *protocol.Error {
	// Otherwise a client could claim the share of the link that derivations have.
	if (requester.Role == protocol.RolePeer) != (request.Transfer != 0) {
		return protocol.NewError(protocol.CodeDenied, "role %s may not request columns with transfer %d", requester.Role, request.Transfer)
	}
	if count := len(request.Columns); count == 0 || count > protocol.MaxBatchCount {
		return protocol.NewError(protocol.CodeInvalid, "request has %d columns, expected 1 to %d", count, protocol.MaxBatchCount)
	}
	for _, column := range request.Columns {
		if actual := column.Object.GetGroup(groupCount); actual != request.Group {
			return protocol.NewError(protocol.CodeInvalid, "object %s belongs to group %d, expected %d", column.Object, actual, request.Group)
		}
	}
	return nil
}

// confirmColumns asks a majority of the group which shards this peer may send (I4).
// A granted copy may have moved during the reply, so the group is asked once more before an absent copy counts as lost.
// previous has the grants of the first round, and is nil during it.
func (s *ReadServer) confirmColumns(id protocol.GroupID, query *protocol.ConfirmColumns, previous []protocol.ColumnGrant, done func([]confirmation)) {
	callGroup(s.localPeer, id, query, queryTimeout, func(reply *protocol.ColumnGrants, err error) {
		if err == nil && len(reply.Grants) != len(query.Columns) {
			err = protocol.NewError(protocol.CodeInternal, "group %d sent %d grants, expected %d", id, len(reply.Grants), len(query.Columns))
		}
		if err != nil {
			done(repeatRefusal(convertGroupError(err), len(query.Columns)))
			return
		}
		confirmations := make([]confirmation, len(query.Columns))
		for index, grant := range reply.Grants {
			confirmed, isDecided := s.evaluateGrant(id, query.Columns[index], grant, previous != nil && previous[index].Copy == grant.Copy)
			if !isDecided && previous == nil {
				s.confirmColumns(id, query, reply.Grants, done)
				return
			}
			if !isDecided {
				confirmed.err = protocol.NewError(protocol.CodeSuperseded, "the copy of object %s is moving", query.Columns[index].Object)
			}
			confirmations[index] = confirmed
		}
		done(confirmations)
	})
}

// evaluateGrant is evaluateLocation for a shard, whose size is the length of its stripe.
func (s *ReadServer) evaluateGrant(id protocol.GroupID, column protocol.ColumnRef, grant protocol.ColumnGrant, isRepeated bool) (confirmed confirmation, isDecided bool) {
	if grant.Code != protocol.CodeOK {
		return confirmation{err: protocol.NewError(grant.Code, "group %d grants no shard %s of stripe %s: %s", id, column.Object, column.Stripe, grant.Code)}, true
	}
	// An answer without a key would send the sealed bytes.
	if grant.Holder == s.reactor.Self && !grant.Copy.Object.IsParity() && grant.Key == (protocol.MemberKey{}) {
		return confirmation{err: protocol.NewError(protocol.CodeInternal, "group %d grants member %s without its key", id, column.Object)}, true
	}
	confirmed, isDecided = s.evaluateLocation(id, protocol.Location{Holder: grant.Holder, Copy: grant.Copy}, isRepeated)
	if confirmed.err != nil && column.Object.IsMemberAlias() { // The text would reveal the member's ID.
		confirmed.err = protocol.NewError(protocol.GetCode(confirmed.err), "shard %s is not available", column.Object)
	}
	confirmed.size, confirmed.key = grant.StripeLength, grant.Key
	return confirmed, isDecided
}

package holder

import "custody/internal/protocol"

// confirmRead asks a majority of the object's group which copy is current, unless announced has already done so for this request.
// Without an error, the caller may send the copy if the location names this peer, and otherwise redirects the reader.
func (s *ReadServer) confirmRead(object protocol.ObjectID, announced *announcedRead, done func(confirmation)) {
	if object.IsParity() {
		done(confirmation{err: protocol.NewError(protocol.CodeInvalid, "object %s is parity, which only a request for columns may read", object)})
		return
	}
	var absent protocol.TransferID // The transfer whose copy the previous round did not find.
	var handleLocation locationCallback
	handleLocation = func(location protocol.Location, err error) {
		if err != nil {
			done(confirmation{err: convertGroupError(err)})
		} else if confirmed, isDecided := s.evaluateLocation(s.inventory.getGroupID(object), location, location.Copy.Transfer == absent); isDecided {
			done(confirmed)
		} else {
			absent = location.Copy.Transfer
			s.confirmLocation(object, handleLocation)
		}
	}
	if announced != nil {
		announced.awaitLocation(handleLocation)
	} else {
		s.confirmLocation(object, handleLocation)
	}
}

// evaluateLocation compares a confirmed location with the inventory. An absent copy may have moved during the reply,
// so the result is undecided unless isRepeated tells that the previous round named the same copy.
func (s *ReadServer) evaluateLocation(id protocol.GroupID, location protocol.Location, isRepeated bool) (confirmed confirmation, isDecided bool) {
	switch held := s.inventory.findGroupCopy(id, location.Copy); {
	case s.isRevoked(): // Witnesses that were revoked with it may have given the answer.
		return confirmation{err: protocol.NewError(protocol.CodeUnreachable, "peer %s is revoked", s.reactor.Self)}, true
	case location.Holder != s.reactor.Self:
		location.Contacts = s.table.Peers.AppendContacts(nil, location.Holder)
		return confirmation{location: location}, true
	case held != nil && !held.isAbsent && !held.isObsolete():
		return confirmation{location: location, size: held.label.Size, remainingHoldDuration: s.policy.getRemainingHoldDuration(held.batch)}, true
	case !isRepeated:
		return confirmation{}, false
	default:
		if held == nil {
			s.scrubber.addAbsentCopy(id, location.Copy)
		}
		return confirmation{err: protocol.NewError(protocol.CodeMissing, "holder %s has lost its copy of object %s", s.reactor.Self, location.Copy.Object)}, true
	}
}

// confirmKeptRead asks a majority of the object's group whether it still keeps the requested version on this peer.
func (s *ReadServer) confirmKeptRead(request *protocol.ReadRequest, done func(confirmation)) {
	id := s.inventory.getGroupID(request.Object)
	query := &protocol.ConfirmRead{Object: request.Object, KeptVersion: request.KeptVersion}
	callGroup(s.localPeer, id, query, queryTimeout, func(location *protocol.Location, err error) {
		if err != nil {
			done(confirmation{err: convertGroupError(err)})
		} else if held := s.inventory.findGroupCopy(id, location.Copy); held == nil || held.isAbsent || held.label.Version != request.KeptVersion && held.label.GetAlias() != request.KeptVersion {
			done(confirmation{err: protocol.NewError(protocol.CodeMissing, "peer %s has no copy of version %d of object %s", s.reactor.Self, request.KeptVersion, request.Object)})
		} else {
			done(confirmation{location: *location, size: held.label.Size})
		}
	})
}

// convertGroupError returns the error for the reader. A denial concerns this peer, which may not yet know that it is revoked.
func convertGroupError(err error) error {
	if protocol.GetCode(err) == protocol.CodeDenied {
		return protocol.NewError(protocol.CodeUnreachable, "the group refuses the holder: %v", err)
	}
	return err
}

func (s *ReadServer) confirmLocation(object protocol.ObjectID, done locationCallback) {
	s.router.ConfirmLocation(object, s.router.ScaleTimeout(s.inventory.getGroupID(object), queryTimeout), done)
}

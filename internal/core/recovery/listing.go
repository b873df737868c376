package recovery

import (
	"encoding/binary"
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (s *Service) handleListCopies(request reactor.Request, query *protocol.ListCopies) {
	reply := s.admitRequest(request, max(len(query.Groups), len(query.Fences)))
	if reply == nil {
		return
	}
	if !slices.IsSorted(query.Groups) || len(query.Groups) > 0 && !s.isValidGroup(query.Groups[len(query.Groups)-1]) {
		reply(protocol.NewError(protocol.CodeInvalid, "Groups is unsorted or out of range, expected ascending IDs below %d", s.config.Table.GetArchive().GroupCount))
		return
	}
	if request.Caller.Role == protocol.RolePeer && !s.isRecoveringWitness(request.Caller.ID, query) {
		reply(protocol.NewError(protocol.CodeNotWitness, "peer %s may list only the copies of one rebuilt group of which it is a witness", request.Caller.ID))
		return
	}
	page, isWiping := &protocol.CopyPage{}, map[protocol.CopyRef]bool{}
	for _, route := range query.Fences {
		if s.checkGeneration(route.Group, route.Position.GetGeneration()) != nil {
			page.SupersededGroups = append(page.SupersededGroups, route.Group)
			continue
		}
		for _, ref := range s.config.Holder.Reconciler.FenceGroup(route) {
			isWiping[ref] = true
		}
		s.addFence(s.config.Table.Routes.GetGroupConfig(route.Group))
		if hasEarlierLedger(s.config.Witness.GetReplicaState(route.Group), route.Position.GetGeneration()) {
			page.UnmergedGroups = append(page.UnmergedGroups, route.Group)
		}
	}
	if slices.ContainsFunc(query.Fences, s.config.Holder.Receiver.IsWritingFencedCopies) {
		reply(protocol.NewError(protocol.CodeOverloaded, "peer %s is writing copies that its listing must include", s.config.Reactor.Self))
		return
	}
	s.runAfterSave(func(err error) {
		// A peer with a full disk lists its copies too, because they could otherwise never be adopted or leave.
		page.HasUnsavedFences = err != nil
		page.HasDamagedLabels = s.config.Holder.HasUnclearedLabels()
		s.config.Disk.ListCopies(s.findPageStart(query), protocol.MaxCopyRefCount, func(listed []protocol.ListedCopy, err error) {
			if err != nil {
				reply(protocol.ConvertError(err))
				return
			}
			if len(listed) == protocol.MaxCopyRefCount {
				page.Next = listed[len(listed)-1].Label.GetRef()
				page.HasMore = len(query.Groups) == 0 || s.getGroup(page.Next.Object) <= query.Groups[len(query.Groups)-1]
			}
			page.Copies = slices.DeleteFunc(listed, func(found protocol.ListedCopy) bool {
				_, isSelected := slices.BinarySearch(query.Groups, s.getGroup(found.Label.Object))
				return len(query.Groups) > 0 && !isSelected || isWiping[found.Label.GetRef()]
			})
			for index, listed := range page.Copies {
				page.Copies[index].Origin = s.config.Holder.Inventory.GetOrigin(s.getGroup(listed.Label.Object), listed.Label.Transfer).GetVersionOrigin(listed.Label.GetRef())
			}
			reply(page)
		})
	})
}

func (s *Service) isRecoveringWitness(caller protocol.PeerID, query *protocol.ListCopies) bool {
	if len(query.Groups) != 1 || len(query.Fences) != 1 || query.Fences[0].Group != query.Groups[0] {
		return false
	}
	route := s.config.Table.Routes.GetGroupConfig(query.Groups[0])
	return route.Position.GetGeneration() > 0 && route.HasPeer(caller)
}

// findPageStart returns query.After, or if that is in no selected group, the reference that precedes the next selected one.
func (s *Service) findPageStart(query *protocol.ListCopies) protocol.CopyRef {
	index, isSelected := slices.BinarySearch(query.Groups, s.getGroup(query.After.Object))
	if isSelected || index == len(query.Groups) {
		return query.After
	}
	return getGroupStart(query.Groups[index], s.config.Table.GetArchive().GroupCount)
}

// getGroupStart returns the reference that precedes every copy of a group, and follows those of earlier groups.
func getGroupStart(group protocol.GroupID, groupCount int) (start protocol.CopyRef) {
	firstPrefix := (uint64(group)<<32 + uint64(groupCount) - 1) / uint64(groupCount)
	binary.BigEndian.PutUint32(start.Object[:], uint32(firstPrefix))
	return start
}

func (s *Service) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(s.config.Table.GetArchive().GroupCount)
}

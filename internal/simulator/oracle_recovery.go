package simulator

import (
	"slices"

	"custody/internal/protocol"
)

// newestCopy is the last copy that a group vouched for, of the highest version that it ever vouched for.
// Unlike a record, it survives the loss of the group, so it is what every later generation must preserve.
type newestCopy struct {
	ref       protocol.CopyRef
	isDeleted bool
}

func (n *newestCopy) observeRecord(record *protocol.Record) {
	switch ref := record.Label.GetRef(); {
	case record.Damage == protocol.CodeUnrecovered:
	case ref.Version > n.ref.Version:
		*n = newestCopy{ref: ref}
	case ref.Version == n.ref.Version:
		n.ref = ref
	}
}

// isProtected reports whether an object's newest copy is neither deleted nor lost to a disk fault. object may be nil.
func (o *oracle) isProtected(object *objectState) bool {
	return object != nil && object.newest.ref.Version != 0 && !object.newest.isDeleted && !o.lostCopies[getCopyKey(object.newest.ref)]
}

// checkRecoveredGroup checks that a rebuilt group answers "not found" for a protected copy
// only after a delete, and that it has adopted every protected copy once the recovery has finished.
func (o *oracle) checkRecoveredGroup(state *groupState) {
	for _, id := range o.cluster.objects {
		object := o.objects[id]
		if o.getGroupState(id) != state || !o.isProtected(object) {
			continue
		}
		record, err := state.ledger.GetRecord(id)
		switch isAbsent := err != nil && err.Code == protocol.CodeNotFound; {
		case !state.ledger.IsRecovering() && record.Label.GetRef() != object.newest.ref:
			o.cluster.failRun("the recovery finished without copy %+v: the record has %+v, error %v", object.newest.ref, record.Label.GetRef(), err)
		case isAbsent && !o.hasOpenDelete(id):
			o.cluster.failRun("copy %+v is not found, although no client is deleting it", object.newest.ref)
		case isAbsent:
			object.newest.isDeleted = true
		}
	}
}

func (o *oracle) hasOpenDelete(object protocol.ObjectID) bool {
	return slices.ContainsFunc(o.cluster.history.operations, func(op *operation) bool {
		return op.object == object && op.kind == kindDelete && op.result == resultUnknown
	})
}

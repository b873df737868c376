package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// MaxScopeSize is the largest number of collections of one credential. Each of its log entries names them.
const MaxScopeSize = 64

// Scope is a set of CollectionIDs, each in 2 bytes and in ascending order. The empty value restricts nothing.
type Scope string

// ArchiveScope has the objects under the archive's key, and no collection.
const ArchiveScope Scope = "\x00\x00"

// NewScope returns the set of ids.
func NewScope(ids ...CollectionID) Scope {
	var packed []byte
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		packed = binary.BigEndian.AppendUint16(packed, uint16(id))
	}
	return Scope(packed)
}

// ListCollections returns the elements in ascending order.
func (s Scope) ListCollections() (ids []CollectionID) {
	for ; len(s) >= 2; s = s[2:] {
		ids = append(ids, s.getFirst())
	}
	return ids
}

func (s Scope) getFirst() CollectionID { return CollectionID(s[0])<<8 | CollectionID(s[1]) }

// HasCollection is true for every ID if s is empty.
func (s Scope) HasCollection(id CollectionID) bool {
	for rest := s; len(rest) >= 2; rest = rest[2:] {
		if rest.getFirst() == id {
			return true
		}
	}
	return s == ""
}

// HasObject is HasCollection for the collection of an object.
func (s Scope) HasObject(id ObjectID) bool { return s == "" || s.HasCollection(id.GetCollection()) }

// MarshalText returns the decimal IDs, separated by spaces.
func (s Scope) MarshalText() ([]byte, error) {
	return []byte(strings.Trim(fmt.Sprint(s.ListCollections()), "[]")), nil
}

// UnmarshalText accepts the scope of a credential, which has only collections.
func (s *Scope) UnmarshalText(text []byte) error {
	var ids []CollectionID
	for field := range strings.FieldsSeq(string(text)) {
		id, err := strconv.ParseUint(field, 10, 16)
		if err != nil || id == 0 || id > uint64(MaxCollectionID) || len(ids) == MaxScopeSize {
			return fmt.Errorf("the scope is %q, expected at most %d collection IDs from 1 to %d", text, MaxScopeSize, MaxCollectionID)
		}
		ids = append(ids, CollectionID(id))
	}
	*s = NewScope(ids...)
	return nil
}

// GetScope returns the objects of which the caller may learn. A client whose certificate names no collection has none.
func (c Caller) GetScope() Scope {
	if c.Collections == "" && c.Role&(RolePeer|RoleAdministrator) == 0 {
		return ArchiveScope
	}
	return c.Collections
}

// IsWriteOnly reports whether the caller is the depositor of a collection, which may neither read nor list it.
func (c Caller) IsWriteOnly() bool { return c.Role == RoleDepositor && c.Collections != "" }

// authorizeScope denies a request that names an object outside the caller's scope. A message that
// has no case here is denied to a credential of collections, so a new one cannot leak by omission.
func authorizeScope(caller Caller, message Message) *Error {
	scope := caller.GetScope()
	if scope == "" {
		return nil
	}
	var denial *Error
	checkObject := func(id ObjectID) {
		if denial == nil && !scope.HasObject(id) {
			denial = NewError(CodeDenied, "object %s is outside the scope of credential %s: 'custody collection list' shows its collections", id, caller.ID)
		}
	}
	checkShard := func(id ObjectID) {
		// Parity and a member alias belong to no collection. A client gets their bytes only by a grant, which checks the stripe.
		if !id.IsParity() && !id.IsMemberAlias() {
			checkObject(id)
		}
	}
	checkRead := func(ids ...ObjectID) {
		if caller.IsWriteOnly() {
			denial = NewError(CodeDenied, "credential %s is the depositor of a collection, which can add documents, but neither read nor list them", caller.ID)
		}
		visitObjects(ids, func(id ObjectID) ObjectID { return id }, checkObject)
	}
	getCopyObject := func(ref CopyRef) ObjectID { return ref.Object }
	switch request := message.(type) {
	case *Ping, *GroupRequest, *GetView, *DialBack, *Splice, *FindRetiredPeers, *Abort, *ReportSources, *GetStagedStore:
	case *Locate:
		checkObject(request.Object)
	case *ConfirmRead:
		checkObject(request.Object)
	case *GetRecord:
		checkObject(request.Object)
	case *Delete:
		checkObject(request.Object)
	case *OpenUpload:
		checkObject(request.Object)
		checkObject(request.Upload.GetChunkID(0))
	case *EndUpload:
		checkObject(request.Upload.GetChunkID(0))
	case *ListChunks:
		checkObject(request.Upload.GetChunkID(0))
	case *ReadReplica:
		visitObjects(request.Objects, func(id ObjectID) ObjectID { return id }, checkObject)
	case *PrepareStore:
		visitObjects(request.Items, func(item StoreItem) ObjectID { return item.Object }, checkObject)
	case *StreamHeader:
		visitObjects(request.Labels, func(label Label) ObjectID { return label.Object }, checkObject)
	case *AwaitProtection:
		visitObjects(request.Versions, getCopyObject, checkObject)
	case *VerifyCopies:
		visitObjects(request.Copies, getCopyObject, checkShard)
	case *ListRecords, *GatherRecords, *GetEvents: // Their replies have only the scope.
		checkRead()
	case *GetStripes:
		checkRead(request.Object)
	case *ReadRequest:
		checkRead(request.Object)
	case *ReadBatchRequest:
		checkRead(request.Objects...)
	case *ColumnRequest:
		checkRead()
		visitObjects(request.Columns, func(column ColumnRef) ObjectID { return column.Object }, checkShard)
	default:
		if caller.Collections != "" {
			return NewError(CodeDenied, "credential %s is restricted to its collections, and %s concerns the whole archive", caller.ID, GetMessageName(message))
		}
	}
	return denial
}

func visitObjects[Element any](elements []Element, getObject func(Element) ObjectID, visit func(ObjectID)) {
	for _, element := range elements {
		visit(getObject(element))
	}
}

// RestrictReply removes from a group's reply, in place, what the caller must not learn. The ledger selects the records of a RecordPage, because it chooses the page's end.
func RestrictReply(caller Caller, reply Message, groupCount int) {
	scope := caller.GetScope()
	if scope == "" {
		return
	}
	hideMembers := func(stripes []StripeLayout) {
		for _, stripe := range stripes {
			for index := range stripe.Shards {
				if label := &stripe.Shards[index].Label; !label.Object.IsParity() && !scope.HasObject(label.Object) {
					*label = Label{Object: NewMemberAlias(label.Object.GetGroup(groupCount), groupCount, stripe.ID, label.Object.GetSlot())}
				}
			}
		}
	}
	switch reply := reply.(type) {
	case *Location:
		hideMembers(reply.StripeHints)
	case *ObjectStripes:
		hideMembers(reply.Stripes)
	case *EventPage:
		reply.Events = slices.DeleteFunc(reply.Events, func(event Event) bool { return !scope.HasObject(event.Object) })
	case *Record:
		if caller.IsWriteOnly() { // It has the keys of names and attributes.
			reply.Name, reply.Attributes = nil, GetClearAttributes(reply.Attributes)
		}
	}
}

// aliasMarker replaces parityMarker in the result of NewMemberAlias.
const aliasMarker = "\x00member"

// NewMemberAlias returns the ID by which a client requests the column of a member outside its scope. It reveals only the stripe and the slot.
func NewMemberAlias(group GroupID, groupCount int, stripe StripeID, slot Slot) ObjectID {
	id := NewParityID(group, groupCount, stripe, slot)
	copy(id[2:], aliasMarker)
	return id
}

// IsMemberAlias reports whether id is a result of NewMemberAlias, and so names no object.
func (id ObjectID) IsMemberAlias() bool { return string(id[2:2+len(aliasMarker)]) == aliasMarker }

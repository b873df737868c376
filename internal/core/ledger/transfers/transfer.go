package transfers

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Transfer is a pending handoff, store or derivation. The object at an index is pending while its code is CodeOK.
type Transfer struct {
	protocol.PendingTransfer
	handoffObjects []*records.Object // Parallel to Objects, unless this is a store. An element is nil for a quarantined version, or a parity row without a record.
}

// NewHandoff returns the transfer of a command at position. The caller attaches or refuses each object, and then opens it.
func NewHandoff(position protocol.Position, entry *protocol.LogEntry, command *protocol.PrepareHandoff) *Transfer {
	created := newTransfer(position, entry, command.Receiver, command.Attempt, len(command.Copies))
	created.handoffObjects = make([]*records.Object, len(command.Copies))
	for index := range command.Copies {
		created.Objects[index] = command.Copies[index].Object
	}
	return created
}

// NewStore returns the transfer of a command at position. The caller may refuse items, and then opens it.
func NewStore(position protocol.Position, entry *protocol.LogEntry, command *protocol.PrepareStore) *Transfer {
	created := newTransfer(position, entry, command.Receiver, command.Attempt, len(command.Items))
	created.Request, created.Items, created.RequiresProtection = command.Token.Request, command.Items, command.RequiresProtection
	for index := range command.Items {
		created.Objects[index] = command.Items[index].Object
	}
	return created
}

// NewDerivation returns the transfer of a command at position. The caller adds its outputs, and then opens it.
func NewDerivation(position protocol.Position, entry *protocol.LogEntry, encoder protocol.PeerID) *Transfer {
	created := newTransfer(position, entry, encoder, protocol.Attempt{}, 0)
	created.Sender = 0
	return created
}

// AddOutput adds an object of a stripe to a new derivation. target is the record whose copy it will replace, or nil, and must have no pending transfer.
func (t *Transfer) AddOutput(stripe protocol.StripeID, id protocol.ObjectID, target *records.Object) {
	t.Objects, t.Codes, t.Stripes = append(t.Objects, id), append(t.Codes, protocol.CodeOK), append(t.Stripes, stripe)
	t.handoffObjects = append(t.handoffObjects, nil)
	if target != nil {
		t.attachObject(len(t.Objects)-1, target)
	}
}

func newTransfer(position protocol.Position, entry *protocol.LogEntry, receiver protocol.PeerID, attempt protocol.Attempt, objectCount int) *Transfer {
	return &Transfer{PendingTransfer: protocol.PendingTransfer{
		ID: protocol.TransferID(position), Sender: entry.Caller.ID, Receiver: receiver, Attempt: attempt,
		PreparedAt: entry.Time, Codes: make([]protocol.Code, objectCount), Objects: make([]protocol.ObjectID, objectCount),
	}}
}

// IsStore reports whether the sender is a client.
func (t *Transfer) IsStore() bool { return len(t.Items) > 0 }

// IsDerivation reports whether the transfer has no sender, because its receiver computes the objects.
func (t *Transfer) IsDerivation() bool { return len(t.Stripes) > 0 }

// HasPendingOutput reports whether the transfer is a derivation that may still commit an object.
func (t *Transfer) HasPendingOutput(id protocol.ObjectID) bool {
	if !t.IsDerivation() {
		return false
	}
	index := slices.Index(t.Objects, id)
	return index >= 0 && t.Codes[index] == protocol.CodeOK
}

// GetPrepared returns the reply to the command that has opened the transfer, and to its repetitions.
func (t *Transfer) GetPrepared() *protocol.Prepared {
	return &protocol.Prepared{Transfer: t.ID, Receiver: t.Receiver, Codes: slices.Clone(t.Codes), EarlierVersions: t.EarlierVersions, RequiresProtection: t.RequiresProtection}
}

// GetStoreLabel returns the label of the copy that the item at index creates.
func (t *Transfer) GetStoreLabel(index int) protocol.Label {
	item := &t.Items[index]
	return protocol.Label{Object: item.Object, Transfer: t.ID, Version: protocol.Version(t.ID), Size: item.Size, Digest: item.Digest}
}

// IteratePendingItems yields the items of a store that may still commit, with their indexes.
func (t *Transfer) IteratePendingItems(yield func(int, *protocol.StoreItem) bool) {
	for index := range t.Items {
		if t.Codes[index] == protocol.CodeOK && !yield(index, &t.Items[index]) {
			return
		}
	}
}

// StageItems adds the items of a store at indexes to the staged ones.
func (t *Transfer) StageItems(indexes []int) {
	united := slices.DeleteFunc(slices.Concat(t.StagedIndexes, indexes), func(index int) bool { return index < 0 || index >= len(t.Items) })
	slices.Sort(united)
	t.StagedIndexes = slices.Compact(united)
}

// IsStaged reports whether the item at index is staged and may still commit.
func (t *Transfer) IsStaged(index int) bool {
	_, isListed := slices.BinarySearch(t.StagedIndexes, index)
	return isListed && t.Codes[index] == protocol.CodeOK
}

// HasPendingKey reports whether the item at index of the transfer, which may be nil, is pending and has key.
func (t *Transfer) HasPendingKey(index int, key protocol.RequestID) bool {
	return t != nil && index < len(t.Items) && t.Items[index].Key == key && t.Codes[index] == protocol.CodeOK
}

// GetHandoffObject returns the record whose copy the transfer replaces at index, or nil.
func (t *Transfer) GetHandoffObject(index int) *records.Object { return t.handoffObjects[index] }

// tagMask selects the bits of a position that records.Object.Handoff has space for. No transfer stays pending for 2^31 entries.
const tagMask = 1<<31 - 1

// getTag returns the value of records.Object.Handoff that names the transfer, which is never zero.
func (t *Transfer) getTag() uint32 { return uint32(t.ID&tagMask) + 1 }

// IsAttached reports whether the transfer may still replace the copy of a record.
func (t *Transfer) IsAttached(target *records.Object) bool { return target.Handoff == t.getTag() }

func (t *Transfer) attachObject(index int, target *records.Object) {
	t.handoffObjects[index], target.Handoff = target, t.getTag()
}

// AttachQuarantinedCopy makes the handoff move a version that has no record, and so needs its own label.
func (t *Transfer) AttachQuarantinedCopy(index int, label protocol.Label) {
	if t.isRepeated(index) {
		t.Codes[index] = protocol.CodeSuperseded
		return
	}
	if t.KeptLabels == nil {
		t.KeptLabels = make([]protocol.Label, len(t.Objects))
	}
	label.Transfer = t.ID
	t.KeptLabels[index] = label
}

// MovesQuarantinedCopy reports whether AttachQuarantinedCopy has accepted index.
func (t *Transfer) MovesQuarantinedCopy(index int) bool {
	return index < len(t.KeptLabels) && t.KeptLabels[index].Transfer != 0
}

// isRepeated reports whether the transfer includes the object at index already. It can carry only one version of each.
func (t *Transfer) isRepeated(index int) bool {
	for earlier, id := range t.Objects[:index] {
		if id == t.Objects[index] && t.Codes[earlier] == protocol.CodeOK {
			return true
		}
	}
	return false
}

// acceptsDigest compares digest with that of a pending object, which cannot change while it is pending.
func (t *Transfer) acceptsDigest(index int, digest protocol.Digest) bool {
	switch {
	case t.IsStore():
		return digest == t.Items[index].Digest
	case t.MovesQuarantinedCopy(index):
		return digest == t.KeptLabels[index].Digest
	case t.handoffObjects[index] == nil: // A new parity row brings its digest.
		return true
	default:
		return digest == t.handoffObjects[index].Label.Digest
	}
}

// ListUnverifiedIndexes returns the pending objects whose digests command lacks or contradicts.
func (t *Transfer) ListUnverifiedIndexes(command *protocol.Commit) (indexes []int) {
	if command.IsVerified && !t.IsDerivation() {
		return nil
	}
	verified := digestCursor{objects: command.Objects}
	for index, code := range t.Codes {
		if code != protocol.CodeOK {
			continue
		}
		if digest, found := verified.findDigest(t.Objects[index]); !found || !t.acceptsDigest(index, digest) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// digestCursor finds verified objects in constant time if they are in the order of their transfer.
type digestCursor struct {
	objects []protocol.VerifiedObject
	next    int
}

func (c *digestCursor) findDigest(id protocol.ObjectID) (protocol.Digest, bool) {
	for offset := range c.objects {
		if index := (c.next + offset) % len(c.objects); c.objects[index].Object == id {
			c.next = index + 1
			return c.objects[index].Digest, true
		}
	}
	return protocol.Digest{}, false
}

package simulator

import (
	"bytes"
	"slices"
	"time"

	"custody/internal/protocol"
)

// stagingOracle checks the staged commit against the clients' requests and the disks. It ignores what the leader has required of a store.
//
//   - S1. A store makes a version visible only if that survives the loss of any one peer, with its chunks.
//   - S2. A client takes no other version for protected.
//   - S3. The entry that ends a store without its commit leaves none of its keys in the ledger.
//
// S1 exempts a chunk, a repeatable item that replaces nothing, and a store during which the archive may have promised no protection.
type stagingOracle struct {
	stores map[value]*storeFacts
	// commits has the versions that the current entry has stored.
	commits []storeCommit
	// columns has what encoders have received of the versions that are not recorded yet.
	columns []protocol.ShardLocation
	// Entries before parityOffUntil may have been proposed with parity off.
	parityOffUntil time.Duration
}

// storeFacts describes all attempts to store one value.
type storeFacts struct {
	isRepeatable, isWaived bool
	// committedVersion is zero until an entry has stored the value. isProtected is measured at that entry.
	committedVersion protocol.Version
	isProtected      bool
	// stripes has each stripe that an encoder has received with a version of the value that was not recorded.
	stripes map[protocol.StripeID]protocol.Version
}

type storeCommit struct {
	label       protocol.Label
	isOverwrite bool
}

func (s *stagingOracle) getStore(stored value) *storeFacts {
	if s.stores == nil {
		s.stores = map[value]*storeFacts{}
	}
	if s.stores[stored] == nil {
		s.stores[stored] = &storeFacts{}
	}
	return s.stores[stored]
}

// mayWaiveProtection reports whether some peer has parity off, the group is not finalized, or too few peers are enrolled.
func (c *cluster) mayWaiveProtection(state *groupState) bool {
	return c.hasParityOff() || state.ledger.GetFormat() < protocol.FormatTolerance || c.getTarget() == 0
}

// observeStagingMessage takes every message that a process sends.
func (o *oracle) observeStagingMessage(message protocol.Message) {
	if request, isRequest := message.(*protocol.GroupRequest); isRequest && request.Origin.ID == 0 {
		if command, isStore := request.Body.Message.(*protocol.PrepareStore); isStore && int(request.Group) < len(o.groups) {
			isWaived := o.cluster.mayWaiveProtection(o.groups[request.Group])
			for _, item := range command.Items {
				store := o.staging.getStore(getValue(item.Digest))
				store.isRepeatable, store.isWaived = item.IsRepeatable, store.isWaived || isWaived
			}
		}
	}
}

// observeJob takes each stripe that an encoder begins to compute.
func (o *oracle) observeJob(stripe protocol.StripeLayout) {
	for _, shard := range stripe.Shards {
		if shard.Label.Object.IsParity() || !o.isPendingVersion(shard.Label) {
			continue
		}
		store := o.staging.getStore(getValue(shard.Label.Digest))
		if store.stripes == nil {
			store.stripes = map[protocol.StripeID]protocol.Version{}
		}
		store.stripes[stripe.ID] = shard.Label.Version
		o.staging.columns = append(o.staging.columns, shard)
	}
}

// isPendingVersion reports whether the store of a version may still commit it.
func (o *oracle) isPendingVersion(label protocol.Label) bool {
	for pending := range o.getGroupState(label.Object).ledger.IterateTransfers() {
		if pending.ID == protocol.TransferID(label.Version) {
			return includesObject(pending, label.Object)
		}
	}
	return false
}

func (o *oracle) isRecorded(label protocol.Label) bool {
	object := o.objects[label.Object]
	return object != nil && object.exists && object.record.Label.Version == label.Version
}

// observeStaging must follow observeTolerance.
func (o *oracle) observeStaging(state *groupState) {
	if commits := o.staging.commits; len(commits) > 0 {
		facts := state.facts
		if facts == nil {
			facts = o.readGroupFacts(state)
		}
		o.staging.commits = nil
		for _, commit := range commits {
			o.checkStoreCommit(state, facts, commit)
		}
	}
	o.staging.columns = slices.DeleteFunc(o.staging.columns, func(column protocol.ShardLocation) bool {
		label := column.Label
		if o.getGroupState(label.Object) != state || o.isPendingVersion(label) {
			return false
		}
		if !o.isRecorded(label) && bytes.Contains(state.ledger.EncodeSnapshot(), column.Key[:]) {
			o.cluster.failRun("S3: the store of version %d of %s has ended without its commit, but the ledger has its key", label.Version, label.Object)
		}
		return true
	})
}

// listParts returns a recorded document and its recorded chunks.
func (o *oracle) listParts(facts *groupFacts, label protocol.Label) []*documentFacts {
	parts, listed := []*documentFacts{o.getDocument(facts, label.Object)}, o.cluster.getManifest(label)
	for _, index := range listed.indexes {
		if id := listed.upload.GetChunkID(index); o.objects[id] != nil && o.objects[id].exists {
			parts = append(parts, o.getDocument(facts, id))
		}
	}
	return parts
}

// checkStoreCommit checks S1. A shard that a fault has destroyed counts until the group is told. The receiver has just sent its Commit, so its mark is outdated.
func (o *oracle) checkStoreCommit(state *groupState, facts *groupFacts, commit storeCommit) {
	label, store := commit.label, o.staging.getStore(getValue(commit.label.Digest))
	isCounted := func(shard shardFacts) bool {
		return shard.label == label || toleranceOracle{o, state}.mayBeAvailable(shard) && (shard.isOnDisk() || o.lostCopies[getCopyKey(shard.label.GetRef())])
	}
	store.committedVersion, store.isProtected = label.Version, true
	for _, part := range o.listParts(facts, label) {
		lost, isFound := part.findFatalLoss(isCounted, 1)
		if !isFound {
			continue
		}
		store.isProtected = false
		if isExempt := label.Object.IsChunk() || store.isRepeatable && !commit.isOverwrite || store.isWaived || o.cluster.mayWaiveProtection(state); !isExempt {
			o.cluster.failRun("S1: version %d of %s is visible, but object %s is unreadable without %v; its available shards are %s",
				label.Version, label.Object, part.label.Object, lost, part.describeStripes(isCounted))
		}
	}
}

// checkProtectedWrite checks S2 for a store whose client would not wait for parity.
func (o *oracle) checkProtectedWrite(op *operation, version protocol.Version) {
	if store := o.staging.getStore(op.value); store.committedVersion == version && !store.isProtected {
		o.cluster.failRun("S2: the client takes version %d of %s for protected, but one peer's loss could destroy it at its commit", version, op.object)
	}
}

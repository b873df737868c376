package simulator

import (
	"context"
	"hash/crc32"
	"log/slog"
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/core/ledger"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// stateCheckInterval is the number of log positions between comparisons of whole ledgers.
// Terms are compared at every position, and a divergence of states persists until the next comparison.
const stateCheckInterval = 8

// oracle knows the committed state of every group, and checks each action that could break an
// invariant at the moment it happens. It reads ledgers' records, but trusts none of their copy statuses.
type oracle struct {
	cluster *cluster
	groups  []*groupState
	objects map[protocol.ObjectID]*objectState
	// durableCopies maps every copy that was ever durable to its host.
	durableCopies map[copyKey]*host
	// versionCopies lists the keys of durableCopies by the result of getVersionKey.
	versionCopies map[copyKey][]copyKey
	// lostCopies holds the copies that an injected disk fault destroyed.
	lostCopies map[copyKey]bool
	// failedReadCounts has the number of injected read errors of each intact copy. Only two in a row may make it count as damaged.
	failedReadCounts map[copyKey]int
	// unlistedCopies holds the copies that a recovery did not wait for, because their labels were unreadable.
	unlistedCopies map[copyKey]bool
	// replacedAt is the time at which each formerly current copy stopped being current.
	replacedAt map[copyKey]time.Duration
	// storedValues holds the values that a store has committed.
	storedValues map[value]bool
	// unverifiedOffers holds the copies that a recovery has offered before they were in verifiedCopies.
	unverifiedOffers map[copyKey]bool
	// unverifiedAdoptions holds those of them that an entry other than their Commit has made the record.
	unverifiedAdoptions map[copyKey]bool
	// rescuedCopies has the recorded copy that each handoff could rescue, by the copy that the handoff creates.
	rescuedCopies map[copyKey]copyKey
	// origins has the survivor's ledger from which each generation of group 0 started.
	origins map[protocol.Generation]*ledger.Ledger
	// acceptsStale is set if the administrator opens a recovering group before every peer was asked.
	acceptsStale bool
	// verifiedCopies holds the copies that their own generation has listed as intact.
	verifiedCopies map[copyKey]bool
	// hasForked is set once a rollback has given a log two histories. No state is then the committed one, and the test must evaluate.
	hasForked bool
	// unprovenBelow is the start of the last generation whose origin had a log that ended before the route.
	// That may be a restored one, so lower versions may be kept although they have ended.
	unprovenBelow protocol.Version

	parity  parityOracle
	staging stagingOracle
}

// groupState is the newest state that any replica of a group has applied.
type groupState struct {
	// pendingIDs and handoffCount are those of the previous state while advanceGroup observes the records.
	pendingIDs   []protocol.TransferID
	handoffCount uint64 // Only in a rebuilt group.

	// ledger belongs to the replica that applied position first. It cannot advance without the oracle seeing it.
	ledger           *ledger.Ledger
	position         protocol.Position
	route            protocol.GroupConfig
	objects          []*objectState // Those that exist.
	applied          map[protocol.Position]appliedState
	prepared         map[protocol.TransferID]protocol.PendingTransfer
	bootstrapMembers map[protocol.Generation]protocol.Member
	endedAt          map[protocol.TransferID]time.Duration // Of the stores.
	// replacedCopies has the records of a generation that continued beside its successor, as of replacedPosition.
	replacedCopies   map[protocol.ObjectID]protocol.CopyRef
	replacedPosition protocol.Position
	facts            *groupFacts // Nil unless the oracle measures the tolerance.
}

type appliedState struct {
	term          uint64
	stateChecksum uint32
}

type objectState struct {
	isPresumedMissing bool
	record            protocol.Record // The last record, also after a delete.
	exists            bool
	observedAt        protocol.Position
	heldSince         time.Duration // The last change of holder.
	newest            newestCopy
	// provisional is the last copy of a version above newest that the group confirmed while it awaited a witness.
	provisional protocol.CopyRef
	// overwrittenAt is the last position at which a store replaced a record of an earlier generation.
	overwrittenAt protocol.Position
	// storedVersion is that of the last committed store, whatever later generations know of it, or zero after a delete.
	storedVersion protocol.Version
}

func (s *objectState) getCopyKey() copyKey { return getCopyKey(s.record.Label.GetRef()) }

func newOracle(c *cluster) *oracle {
	o := &oracle{
		cluster: c, objects: map[protocol.ObjectID]*objectState{}, durableCopies: map[copyKey]*host{},
		lostCopies: map[copyKey]bool{}, replacedAt: map[copyKey]time.Duration{}, storedValues: map[value]bool{},
		failedReadCounts: map[copyKey]int{}, unlistedCopies: map[copyKey]bool{}, versionCopies: map[copyKey][]copyKey{},
		verifiedCopies: map[copyKey]bool{}, unverifiedOffers: map[copyKey]bool{}, unverifiedAdoptions: map[copyKey]bool{},
		rescuedCopies: map[copyKey]copyKey{},
		origins:       map[protocol.Generation]*ledger.Ledger{}, parity: newParityOracle(),
	}
	for _, route := range c.bootstrapRoutes {
		initial := ledger.New(route)
		initial.RaiseFormat(c.getInitialFormat())
		o.groups = append(o.groups, &groupState{
			ledger: initial, position: route.Position, route: route,
			applied: map[protocol.Position]appliedState{}, prepared: map[protocol.TransferID]protocol.PendingTransfer{}, endedAt: map[protocol.TransferID]time.Duration{},
			bootstrapMembers: map[protocol.Generation]protocol.Member{},
		})
	}
	return o
}

// watchReplicas follows a started peer's replicas, which may already have applied entries from their disk.
func (o *oracle) watchReplicas(h *host) {
	service := h.node.Witness
	for group := range protocol.GroupID(len(o.groups)) {
		if restored := service.GetLedger(group); restored != nil && !o.hasForked {
			o.advanceGroup(h, o.groups[group], restored)
		}
	}
	service.ObserveApplied(func(group protocol.GroupID, position protocol.Position, term uint64) {
		if o.hasForked {
			return
		}
		state, applied, actual := o.groups[group], service.GetLedger(group), appliedState{term: term}
		if position%stateCheckInterval == 0 {
			actual.stateChecksum = crc32.ChecksumIEEE(applied.EncodeSnapshot())
		}
		if expected, found := state.applied[position]; found && actual != expected {
			o.cluster.failRun("log divergence: peer %s applied %+v at position %d of group %d, another replica %+v", h, actual, position, group, expected)
		}
		state.applied[position] = actual
		o.checkBootstrapMember(state, applied.GetGroupConfig())
		o.advanceGroup(h, state, applied)
	})
}

func (o *oracle) advanceGroup(h *host, state *groupState, applied *ledger.Ledger) {
	o.parity.recordWitnesses(applied.GetGroupConfig())
	if applied.GetApplied().GetGeneration() < state.position.GetGeneration() {
		o.observeReplacedGeneration(state, applied)
	}
	if applied.GetApplied() <= state.position {
		return
	}
	isSameGeneration := applied.GetApplied().GetGeneration() == state.route.Position.GetGeneration()
	state.ledger, state.position = applied, applied.GetApplied()
	previous := state.objects
	state.objects = make([]*objectState, 0, len(previous)+1)
	for record := range applied.IterateRecords() {
		object := o.observeRecord(record)
		object.observedAt, state.objects = state.position, append(state.objects, object)
	}
	for _, object := range previous {
		if object.observedAt != state.position {
			object.exists, o.replacedAt[object.getCopyKey()] = false, o.cluster.GetNow()
			object.newest.isDeleted = object.newest.isDeleted || isSameGeneration && !applied.GetRecovery().IsRunning()
		}
	}
	if o.cluster.storesChunks {
		o.observeChunks(state, previous, isSameGeneration)
	}
	o.observeDeletes()
	o.observeStripes(state)
	o.observeTolerance(state)
	o.observeStaging(state)
	if state.position.GetGeneration() > 0 {
		o.checkRecoveredGroup(state)
		state.handoffCount = getHandoffCount(applied)
	}
	for _, id := range state.pendingIDs {
		if len(state.prepared[id].Items) > 0 && !applied.IsPending(id) {
			state.endedAt[id] = o.cluster.GetNow()
		}
	}
	state.pendingIDs = state.pendingIDs[:0]
	for pending := range applied.IterateTransfers() {
		state.pendingIDs = append(state.pendingIDs, pending.ID)
		o.checkPendingTransfer(pending)
		state.recordPrepared(pending)
	}
	if route := applied.GetGroupConfig(); route.Position != state.route.Position {
		state.route = route
		o.cluster.recordEvent("configuration change", "route", route)
		o.cluster.observeStep(stepMembersChanged, h)
	}
	o.cluster.observeStep(stepEntryApplied, h)
}

// wasPendingStore reports whether a store to h has created a copy, and had not ended before since.
func (s *groupState) wasPendingStore(h *host, ref protocol.CopyRef, since time.Duration) bool {
	store := s.prepared[ref.Transfer]
	endedAt, hasEnded := s.endedAt[ref.Transfer]
	return len(store.Items) > 0 && store.Receiver == h.record.ID && includesObject(&store, ref.Object) && (!hasEnded || endedAt >= since)
}

func (s *groupState) recordPrepared(pending *protocol.PendingTransfer) {
	if _, isKnown := s.prepared[pending.ID]; !isKnown {
		prepared := *pending
		prepared.Codes = slices.Clone(pending.Codes)
		s.prepared[pending.ID] = prepared
	}
}

func (o *oracle) observeRecord(record *protocol.Record) *objectState {
	object := o.objects[record.Label.Object]
	if object == nil {
		object = &objectState{}
		o.objects[record.Label.Object] = object
	}
	if !object.exists || object.record.Label != record.Label || object.record.GetHolder() != record.GetHolder() {
		o.checkCommit(object, record)
		o.observeAdoption(record.Label)
		o.observeRebuild(object, record)
		if object.exists {
			o.replacedAt[object.getCopyKey()] = o.cluster.GetNow()
		}
		if !object.exists || object.record.GetHolder() != record.GetHolder() {
			object.heldSince = o.cluster.GetNow()
		}
	}
	key := getCopyKey(record.Label.GetRef())
	// The consent to decode also marks the copies on peers that a recovery has not asked. checkPendingDerivation forbids their rebuild until then.
	if object.record.Damage == protocol.CodeUnrecovered && record.Damage == protocol.CodeMissing {
		object.isPresumedMissing = o.getGroupState(key.object).ledger.GetRecovery().IsUnasked(record.GetHolder())
	}
	object.isPresumedMissing = object.isPresumedMissing && record.Damage == protocol.CodeMissing && object.record.Label == record.Label
	// A survivor may lack the handoff after which the recorded copy was wiped.
	isInheritedCopy := protocol.Position(key.transfer).GetGeneration() < o.getGroupState(key.object).position.GetGeneration()
	isWiped := record.Damage == protocol.CodeMissing && isInheritedCopy && o.cluster.hostsByID[record.GetHolder()].disk.checkCopy(record.Label.GetRef()) == protocol.CodeMissing
	if (record.Damage == protocol.CodeMissing || record.Damage == protocol.CodeCorrupt) && !isWiped && !o.lostCopies[key] && o.failedReadCounts[key] < 2 && !object.isPresumedMissing {
		o.cluster.failRun("intact copy %+v is recorded as %s", record.Label.GetRef(), record.Damage)
	}
	object.record, object.exists = *record, true
	// A group that awaits a witness may yet learn that a store which it has adopted never committed.
	// With --accept-stale it awaits none, but still merges the ledger of one that returns before it has opened.
	state := o.getGroupState(record.Label.Object)
	mayMerge := state.ledger.GetRecovery().IsAwaitingWitness() || o.acceptsStale && state.ledger.GetRecovery().IsRunning() && !state.ledger.GetRecovery().GetProgress().IsOpen
	isInherited := protocol.Position(record.Label.Version).GetGeneration() < state.position.GetGeneration()
	if record.Label.Version <= object.newest.ref.Version || !isInherited || !mayMerge {
		object.newest.observeRecord(record)
		// The adoption is final now. If its copy was lost meanwhile, no later generation confirms that version again.
		if record.Label.Version == object.provisional.Version && o.lostCopies[getCopyKey(object.provisional)] && record.Label.Version > object.newest.ref.Version {
			lost := newestCopy{ref: object.provisional}
			if o.isProtected(object) {
				lost.predecessor = object.newest.ref
			}
			object.newest = lost
		}
		object.provisional = protocol.CopyRef{}
	} else if record.Damage != protocol.CodeUnrecovered {
		object.provisional = record.Label.GetRef()
	}
	o.observeVerification(record)
	if !isInherited && !record.Label.Object.IsParity() {
		object.storedVersion = record.Label.Version
	}
	o.checkSparesAreKept(record)
	return object
}

// checkCommit checks a new current copy against the disks and against its predecessor.
func (o *oracle) checkCommit(object *objectState, record *protocol.Record) {
	c, previous, label, h := o.cluster, object.record.Label, record.Label, o.cluster.hostsByID[record.GetHolder()]
	if record.Damage == protocol.CodeUnrecovered {
		return // A recovering group does not confirm the record.
	}
	key, state := getCopyKey(label.GetRef()), o.getGroupState(label.Object)
	if stored := h.disk.copies[key]; stored.label != label && (!o.lostCopies[key] || o.durableCopies[key] != h) {
		c.failRun("I1: copy %+v is current, but holder %s has not made it durable", label.GetRef(), h)
	}
	switch {
	case protocol.Position(label.Transfer).GetGeneration() < state.position.GetGeneration(),
		protocol.Position(label.Version).GetGeneration() < state.position.GetGeneration() && state.ledger.GetRecovery().IsRunning() && (!object.exists || label.Version != previous.Version):
		c.recordEvent("record recovered")
	case label.IsOnEncoder():
		c.recordEvent("parity committed", "copy", label.GetRef(), "holder", h)
	case label.Version > previous.Version:
		if o.storedValues[getValue(label.Digest)] {
			c.failRun("the store of value %d to object %s applied twice", getValue(label.Digest), label.Object)
		}
		if object.exists && protocol.Position(previous.Version).GetGeneration() < state.position.GetGeneration() {
			object.overwrittenAt = state.position
		}
		o.storedValues[getValue(label.Digest)] = true
		o.staging.commits = append(o.staging.commits, storeCommit{label, object.exists})
		c.recordEvent("store committed", "copy", label.GetRef(), "holder", h)
	case !object.exists || label.Version != previous.Version || label.Digest != previous.Digest || label.Transfer <= previous.Transfer:
		c.failRun("copy %+v became current after %+v was overwritten, deleted or handed off", label.GetRef(), previous.GetRef())
	default:
		c.recordEvent("handoff committed", "copy", label.GetRef(), "holder", h)
	}
}

// checkPendingTransfer checks that a pending handoff moves only current copies of its sender, or rescues a record or an inherited version.
func (o *oracle) checkPendingTransfer(pending *protocol.PendingTransfer) {
	if len(pending.Stripes) > 0 {
		o.checkPendingDerivation(pending)
	}
	if len(pending.Items) > 0 || len(pending.Stripes) > 0 {
		return
	}
	for index, id := range pending.Objects {
		object := o.objects[id]
		isCurrent := object != nil && object.exists && object.record.GetHolder() == pending.Sender && object.record.Label.Transfer < pending.ID
		isKept := index < len(pending.KeptLabels) && pending.KeptLabels[index].Version != 0 &&
			o.mayBeKept(pending.KeptLabels[index], protocol.Position(pending.ID))
		if pending.Codes[index] == protocol.CodeOK && !isCurrent && !isKept && !o.observeRescue(pending, object) && !o.hasAbortedCopy(pending, object) {
			o.cluster.failRun("P2: handoff %d of object %s is pending, but sender %s has no current copy", pending.ID, id, pending.Sender)
		}
	}
}

func (o *oracle) getGroupState(object protocol.ObjectID) *groupState {
	return o.groups[o.cluster.getGroup(object)]
}

func (o *oracle) recordDurableCopy(h *host, ref protocol.CopyRef) {
	o.checkDurableCopy(h, ref)
	key, version := getCopyKey(ref), getVersionKey(ref)
	o.versionCopies[version] = append(o.versionCopies[version], key)
	o.durableCopies[key] = h
	if h.isUninformed() {
		o.lostCopies[key] = true
	}
}

// isUninformed reports whether a host was given up, and does not know it. The clients' history evaluates what it does.
func (h *host) isUninformed() bool {
	return h.isGivenUp && !h.table.Orders.IsRevoked(h.record.ID) && h.table.Routes.GetGroupConfig(0).Position.GetGeneration() == 0
}

// checkWipe checks that a copy is neither current nor pending, and can never become either.
func (o *oracle) checkWipe(h *host, ref protocol.CopyRef) {
	if o.hasForked || h.isUninformed() {
		return
	}
	if _, exists := h.disk.copies[getCopyKey(ref)]; !exists && (len(h.disk.writes) == 0 || o.lostCopies[getCopyKey(ref)]) {
		return
	}
	object := o.objects[ref.Object]
	if object != nil && object.exists && object.getCopyKey() == getCopyKey(ref) && object.record.Damage != protocol.CodeUnrecovered {
		o.cluster.failRun("I2: peer %s wipes the current copy %+v", h, ref)
	}
	if o.isProtected(object) && object.newest.ref == ref {
		o.cluster.failRun("peer %s wipes copy %+v, which no generation has superseded", h, ref)
	}
	if object != nil && object.newest.predecessor.Version == ref.Version && !object.newest.isDeleted && !o.lostCopies[getCopyKey(ref)] && o.isLastCopy(h, ref) {
		o.cluster.failRun("peer %s wipes copy %+v, whose only successor %+v is lost", h, ref, object.newest.ref)
	}
	if object != nil && object.storedVersion == ref.Version && o.isLastCopy(h, ref) && !o.hasOpenDelete(ref.Object) {
		o.cluster.failRun("peer %s wipes the last copy %+v of a committed store, which no committed write has ended", h, ref)
	}
	for pending := range o.getGroupState(ref.Object).ledger.IterateTransfers() {
		if pending.ID == ref.Transfer && includesObject(pending, ref.Object) {
			o.cluster.failRun("I2: peer %s wipes the pending copy %+v", h, ref)
		}
	}
}

// includesObject allows for a transfer that names an object twice, by an obsolete and by the current copy.
func includesObject(transfer *protocol.PendingTransfer, object protocol.ObjectID) bool {
	for index, id := range transfer.Objects {
		if id == object && transfer.Codes[index] == protocol.CodeOK {
			return true
		}
	}
	return false
}

// checkStream checks that a committed entry permits every object of a handoff stream to leave.
func (o *oracle) checkStream(h *host, outgoing holder.OutgoingStream) {
	if o.hasForked || h.isUninformed() {
		return
	}
	prepared := o.groups[outgoing.Header.Group].prepared[outgoing.Header.Transfer]
	for _, source := range outgoing.Sources {
		if !includesObject(&prepared, source.Object) || prepared.Sender != h.record.ID || prepared.Receiver != outgoing.Receiver {
			o.cluster.failRun("I4: peer %s streams %+v to %s, which transfer %d does not permit", h, source, outgoing.Receiver, outgoing.Header.Transfer)
		}
		o.checkStreamedVersion(h, outgoing.Header.Transfer, source)
	}
}

// checkServedCopy checks that a copy was current at some time since its read request arrived.
func (o *oracle) checkServedCopy(h *host, ref protocol.CopyRef, arrivedAt time.Duration) {
	key, object := getCopyKey(ref), o.objects[ref.Object]
	if isCurrent := object != nil && object.exists && object.getCopyKey() == key; !isCurrent && o.replacedAt[key] < arrivedAt && !o.hasForked && !h.isUninformed() {
		o.cluster.failRun("I4: peer %s serves %+v, which was not current when the request arrived at %s or later", h, ref, arrivedAt)
	}
}

// checkSend checks that a receiver commits only durable copies, and logs every message at the debug level.
func (o *oracle) checkSend(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, _ int) {
	c, message := o.cluster, envelope.Body.Message
	if c.Logger.Enabled(context.Background(), slog.LevelDebug) {
		c.Logger.Debug("send", "from", from.Caller.ID, "to", to, "message", describeMessage(message))
	}
	o.observeStagingMessage(message)
	if page, isPage := message.(*protocol.CopyPage); isPage && c.hostsByID[to] != nil { // A leader offers these to itself, without a message.
		for _, listed := range page.Copies {
			if key := getCopyKey(listed.Label.GetRef()); !o.verifiedCopies[key] {
				o.unverifiedOffers[key] = true
			}
		}
	}
	switch sent := message.(type) {
	case *protocol.GroupResponse:
		o.checkKeyRecipient(to, sent.Body.Message)
	case *protocol.StartDerivation:
		o.checkKeyRecipient(to, &sent.Work)
	}
	request, isRequest := message.(*protocol.GroupRequest)
	if !isRequest || request.Origin.ID != 0 {
		return
	}
	if adoption, isAdoption := request.Body.Message.(*protocol.Adopt); isAdoption {
		for _, label := range adoption.Labels {
			if key := getCopyKey(label.GetRef()); !o.verifiedCopies[key] {
				o.unverifiedOffers[key] = true
			}
		}
	}
	if commit, isCommit := request.Body.Message.(*protocol.Commit); isCommit {
		h := c.hostsByID[from.Caller.ID]
		for _, verified := range commit.Objects {
			if o.durableCopies[copyKey{verified.Object, commit.Transfer}] != h {
				c.failRun("I1: peer %s commits object %s of transfer %d before it is durable", h, verified.Object, commit.Transfer)
			}
		}
		c.observeStep(stepCommitSent, h)
	}
}

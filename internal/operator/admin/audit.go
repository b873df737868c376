package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

const (
	// DefaultRecheckPeriod exceeds the time in which a holder that reaches its witnesses wipes an obsolete copy.
	DefaultRecheckPeriod = 15 * time.Second
	// auditTimeoutFactor times the reply timeout is how long an audit pings a peer or group after a failure.
	// It is also the timeout of each request, because the audit's own requests queue behind each other.
	auditTimeoutFactor = 5
	// maxFindingCount bounds the findings of each kind that a report lists. The counts include all.
	maxFindingCount = 1000
)

// AuditOptions configures AuditArchive. The zero value audits everything.
type AuditOptions struct {
	Shard Shard
	// RecheckPeriod is how long an obsolete copy may remain before it is a duplicate. Zero means DefaultRecheckPeriod.
	RecheckPeriod time.Duration
	// SampleSize is the number of protected documents that are decoded from parity. Zero means DefaultSampleSize, and a negative value none.
	SampleSize int
}

// AuditArchive checks that every custody record has its copy on its holder's disk, and that every copy on a disk
// is current or pending. It is exact during rotation, and its memory does not grow with the number of objects.
// A peer or group that fails is asked again for five reply timeouts, or for half of the time until the deadline
// of ctx if that is less; an absent peer is not. Those that still do not reply are part of the report, not an error.
func (a *Admin) AuditArchive(ctx context.Context, options AuditOptions) (*AuditReport, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	absentPeerTimeout, err := a.measureRefresh(ctx)
	if err != nil {
		return nil, err
	}
	options.RecheckPeriod = cmp.Or(options.RecheckPeriod, DefaultRecheckPeriod)
	options.SampleSize = cmp.Or(options.SampleSize, DefaultSampleSize)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run := &audit{admin: a.copyWithRetriers(ctx), options: options, counts: map[FindingKind]int64{}, openUploads: map[protocol.ChunkPrefix]bool{}}
	groups := slices.DeleteFunc(a.GetArchive().ListGroupIDs(), func(id protocol.GroupID) bool { return !options.Shard.ContainsNumber(uint64(id)) })
	peers, err := a.probeAuditTargets(ctx, run, groups, absentPeerTimeout)
	if err != nil {
		return nil, err
	}
	err = concurrency.RunTasks(ctx,
		func(ctx context.Context) error { return run.checkGroups(ctx, groups) },
		func(ctx context.Context) error { return run.checkDisks(ctx, peers) })
	if err == nil {
		err = run.listKeptCopies(ctx)
	}
	if err == nil {
		err = run.decodeSample(ctx)
	}
	if err == nil {
		run.addKeptFindings()
		err = concurrency.VisitItems(ctx, run.report.Findings, groupConcurrency, run.addFindingName)
	}
	if err != nil {
		return nil, err
	}
	return run.finishReport(), nil
}

// probeAuditTargets marks the peers and groups that are down in the retriers of run, and returns the peers whose disks its shard audits.
func (a *Admin) probeAuditTargets(ctx context.Context, run *audit, groups []protocol.GroupID, absentPeerTimeout time.Duration) ([]protocol.PeerID, error) {
	var peers, probedPeers, absentPeers []protocol.PeerID
	isRecentlyAbsent := map[protocol.PeerID]bool{}
	for _, peer := range a.ListKnownPeers() {
		if peer.State.IsRetired() {
			run.admin.peerRetrier.markDown(peer.ID, protocol.NewError(protocol.CodeUnreachable, "peer %s has state %s", peer.ID, peer.State))
			continue
		}
		isInShard := run.options.Shard.ContainsNumber(uint64(peer.ID))
		if isInShard {
			peers = append(peers, peer.ID)
		}
		if !peer.AbsentSince.IsZero() {
			absentPeers, isRecentlyAbsent[peer.ID] = append(absentPeers, peer.ID), !peer.isAbsentForAllLeaders()
		} else if isInShard {
			probedPeers = append(probedPeers, peer.ID)
		}
	}
	for _, id := range a.listExpiredPeers() {
		run.admin.peerRetrier.markDown(id, protocol.NewError(protocol.CodeUnreachable, "the address of peer %s has expired", id))
		if run.options.Shard.ContainsNumber(uint64(id)) {
			run.unlistedPeers.addElement(id)
		}
	}
	peerRetrier, groupRetrier := run.admin.peerRetrier, run.admin.groupRetrier
	var silentPeers concurrentSet[protocol.PeerID]
	// Of the present peers only the shard's are probed, because N shards that each dial every peer overload the archive.
	if err := concurrency.RunTasks(ctx,
		func(ctx context.Context) error {
			return peerRetrier.probeTargets(ctx, a.session, probedPeers, a.newPeerCall, func(peer protocol.PeerID, err error) {
				silentPeers.addElement(peer)
				peerRetrier.beginOutage(peer, err)
			})
		},
		func(ctx context.Context) error {
			newCall := func(peer protocol.PeerID) fanout.Call { return a.newAbsentPeerCall(peer, absentPeerTimeout) }
			return peerRetrier.probeTargets(ctx, a.session, absentPeers, newCall, func(peer protocol.PeerID, err error) {
				if isRecentlyAbsent[peer] {
					silentPeers.addElement(peer)
				}
				peerRetrier.markDown(peer, err)
			})
		},
		func(ctx context.Context) error {
			return groupRetrier.probeTargets(ctx, a.session, groups, a.newGroupCall, groupRetrier.beginOutage)
		}); err != nil {
		return nil, err
	}
	run.initiallyDownPeers = map[protocol.PeerID]bool{}
	for _, id := range peerRetrier.listDownTargets() {
		run.initiallyDownPeers[id] = a.isRetiredPeer(id)
	}
	run.silentPeers = silentPeers.listSorted()
	return peers, nil
}

// audit is the state of one AuditArchive call.
type audit struct {
	admin   *Admin
	options AuditOptions
	// initiallyDownPeers has the peers that were down before the first listing, and whether each was retired then.
	initiallyDownPeers map[protocol.PeerID]bool
	silentPeers        []protocol.PeerID // Sorted. They failed the first probe, and a leader's directory may list them neither as absent nor as retired.

	incompleteGroups concurrentSet[protocol.GroupID]
	rebuiltGroups    concurrentSet[protocol.GroupID]
	unlistedPeers    concurrentSet[protocol.PeerID]
	unsafePeers      concurrentSet[protocol.PeerID]
	awaitingGroups   sync.Map // Its keys are the groups with a protocol.HolderLoad.AwaitingShardsCount.

	mutex  sync.Mutex
	report AuditReport
	counts map[FindingKind]int64
	// openUploads has those that were open before the listing of their group.
	openUploads map[protocol.ChunkPrefix]bool
	// keptCopies are those that the groups list, and undecidedCopies those that stayed on one disk.
	keptCopies      []RecordedCopy
	undecidedCopies []protocol.CopyRef
	// sample is a uniform choice among the protectedCount documents that have been listed.
	sample         []protocol.Label
	protectedCount int
}

// copyWithRetriers returns an Admin whose calls outlast transient failures. Its pings end with lifetime.
func (a *Admin) copyWithRetriers(lifetime context.Context) *Admin {
	retrying := new(*a)
	retrying.replyTimeout *= auditTimeoutFactor
	retrying.peerRetrier = newRetrier(lifetime, retryPolicy[protocol.PeerID]{
		period: retrying.replyTimeout, maxPingCount: peerConcurrency,
		isTransient: func(err error) bool { return err != nil && !isReadError(err) },
		sendPing: func(ctx context.Context, peer protocol.PeerID) error {
			_, err := session.Call[*protocol.Done](ctx, a.session, peer, &protocol.Ping{})
			return err
		},
	})
	retrying.groupRetrier = newRetrier(lifetime, retryPolicy[protocol.GroupID]{
		period: retrying.replyTimeout, maxPingCount: groupConcurrency,
		isTransient: func(err error) bool { return protocol.GetCode(err) == protocol.CodeNoMajority },
		sendPing: func(ctx context.Context, group protocol.GroupID) error {
			_, err := session.CallGroup[*protocol.RecordPage](ctx, a.session, group, protocol.NewMajorityProbe())
			return err
		},
	})
	return retrying
}

func (r *audit) addFindings(kind FindingKind, group protocol.GroupID, peer protocol.PeerID, copies ...protocol.CopyRef) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if kind == FindingUndecided {
		r.undecidedCopies = append(r.undecidedCopies, copies...)
	}
	for _, ref := range copies {
		isUnneeded := sealing.IsBucketMarker(ref.Object) || kind != FindingOverdue && ref.Object.IsChunk() && r.openUploads[ref.Object.GetChunkPrefix()]
		if isUnneeded && kind != FindingDuplicate && kind != FindingUndecided && kind != FindingWrongStripe {
			continue // A bucket needs only its record, and an upload that lacks a chunk is never published.
		}
		if r.counts[kind]++; r.counts[kind] <= maxFindingCount {
			r.report.Findings = append(r.report.Findings, Finding{Kind: kind, Object: ref.Object, Group: group, Peer: peer, Transfer: ref.Transfer, ObjectKind: ref.Object.GetKind()})
		}
	}
}

// addUnansweredCopy reports a copy whose holder is unreachable or retired, unless nothing depends on that copy. The leader replaces parity by itself.
func (r *audit) addUnansweredCopy(ctx context.Context, kind FindingKind, group protocol.GroupID, holder protocol.PeerID, ref protocol.CopyRef, isDecodable bool) {
	switch {
	case ref.Object.IsParity():
	case isDecodable:
		r.addToCount(&r.report.DecodableCount, countIf(!sealing.IsBucketMarker(ref.Object)))
	case kind == FindingLost && r.isAwaitingShards(ctx, group, ref.Object):
		r.addFindings(FindingStranded, group, holder, ref)
	default:
		r.addFindings(kind, group, holder, ref)
	}
}

// isAwaitingShards reports whether absent peers may have the shards or a former copy of a document. Without an answer it must not count as lost.
func (r *audit) isAwaitingShards(ctx context.Context, group protocol.GroupID, id protocol.ObjectID) bool {
	if _, isAwaiting := r.awaitingGroups.Load(group); !isAwaiting {
		return false
	}
	answer, err := callGroup[*protocol.ObjectStripes](ctx, r.admin, group, &protocol.GetStripes{Object: id})
	return err != nil || answer.MayBecomeDecodable
}

// addToCount takes a field of the report.
func (r *audit) addToCount(count *int64, addend int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*count += int64(addend)
}

func (r *audit) addFindingName(ctx context.Context, index int, finding Finding) error {
	if record, err := callGroup[*protocol.Record](ctx, r.admin, finding.Group, &protocol.GetRecord{Object: finding.Object}); err == nil {
		r.report.Findings[index].Name, _ = r.admin.keys.SelectByID(finding.Object).OpenName(record.Name) // The object ID identifies a finding without a name.
	}
	return nil
}

func (r *audit) finishReport() *AuditReport {
	report := &r.report
	report.MissingCount, report.CorruptCount = r.counts[FindingMissing], r.counts[FindingCorrupt]
	report.DuplicateCount, report.OverdueCount = r.counts[FindingDuplicate], r.counts[FindingOverdue]
	report.LostCount, report.WrongStripeCount = r.counts[FindingLost], r.counts[FindingWrongStripe]
	report.StrandedCount, report.UndecidedCount = r.counts[FindingStranded], r.counts[FindingUndecided]
	report.UnreachablePeers, report.IncompleteGroups = slices.DeleteFunc(r.unlistedPeers.listSorted(), r.admin.isRetiredPeer), r.incompleteGroups.listSorted()
	report.UnsafePeers = r.unsafePeers.listSorted()
	report.UnreachablePeerCount, report.IncompleteGroupCount = len(report.UnreachablePeers), len(report.IncompleteGroups)
	slices.SortFunc(report.Findings, func(left, right Finding) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Peer, right.Peer), cmp.Compare(left.Name, right.Name))
	})
	return report
}

// copyProbe sorts the copies that a peer could not read.
type copyProbe struct {
	absent     []protocol.CopyRef // Missing or corrupt.
	corrupt    []protocol.CopyRef
	overdue    []protocol.CopyRef // By the peer's own clock.
	unanswered []protocol.CopyRef // The peer did not reply, or the read of this copy failed.
}

func (r *audit) probeCopies(ctx context.Context, peer protocol.PeerID, copies []protocol.CopyRef) copyProbe {
	return probeInChunks(copies, func(chunk []protocol.CopyRef) (*protocol.AbsentCopies, error) {
		return callPeer[*protocol.AbsentCopies](ctx, r.admin, peer, &protocol.VerifyCopies{Copies: chunk})
	})
}

// probeInChunks bisects a chunk with a read error, so that the error hides no other copy.
func probeInChunks(copies []protocol.CopyRef, verify func([]protocol.CopyRef) (*protocol.AbsentCopies, error)) (probe copyProbe) {
	for chunks := slices.Collect(slices.Chunk(copies, protocol.MaxCopyRefCount)); len(chunks) > 0; chunks = chunks[1:] {
		chunk := chunks[0]
		switch reply, err := verify(chunk); {
		case err == nil:
			probe.absent, probe.corrupt = append(probe.absent, reply.Copies...), append(probe.corrupt, reply.Corrupt...)
			probe.overdue = append(probe.overdue, reply.Overdue...)
		case isReadError(err) && len(chunk) > 1:
			chunks = append(chunks, chunk[:len(chunk)/2], chunk[len(chunk)/2:])
		default:
			probe.unanswered = append(probe.unanswered, chunk...)
		}
	}
	return probe
}

// isReadError reports whether a peer has answered that its disk failed a read, which fails a whole request.
func isReadError(err error) bool { return protocol.GetCode(err) == protocol.CodeCorrupt }

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

const (
	// maxCheckedCopyCount bounds the disk reads that one request causes on a holder.
	maxCheckedCopyCount = 512
	maxActiveCheckCount = 256 // Of one BulkReader.
	maxRefetchCount     = 64
	// maxCheckedHolderCount bounds the holders that are asked about a document that keeps moving.
	maxCheckedHolderCount = 3
	// A holder that has not replied after checkPingDelay gets a ping, which tells a slow disk from a paused process.
	checkPingDelay  = 10 * time.Millisecond
	checkRetryDelay = 100 * time.Millisecond
)

// CopyChecker asks holders whether they have the copies that the witnesses record. It remembers which holders
// are revoked or unreachable, so that each costs one timeout: use one for one pass over many records.
// Concurrent checks share their requests to a holder. It is safe for concurrent use.
type CopyChecker struct {
	client *Client
	ctx    context.Context

	mutex   sync.Mutex
	holders map[PeerID]*checkedHolder // Only those whose revocation status is known.
	linkErr error                     // See getLinkError.
}

type checkedHolder struct {
	damage    Code // CodeHolderRevoked or CodeHolderUnreachable applies to every copy.
	queue     []copyCheck
	isRunning bool
}

type copyCheck struct {
	record  *Record
	pending *sync.WaitGroup
}

// NewCopyChecker returns a CopyChecker whose requests are bound to ctx.
func (c *Client) NewCopyChecker(ctx context.Context) *CopyChecker {
	return &CopyChecker{client: c, ctx: ctx, holders: map[PeerID]*checkedHolder{}}
}

// newRecordChecker returns a CopyChecker for a record that the leader has just sent. That reply also told
// whether the holder is revoked, except to an administrator, whose own directory may be older than the leader's.
func (c *Client) newRecordChecker(ctx context.Context, record *Record) *CopyChecker {
	checker := c.NewCopyChecker(ctx)
	if c.session.GetSelf().Role != protocol.RoleAdministrator {
		checker.addHolder(record.Holder, c.IsPeerRetired(record.Holder))
	}
	return checker
}

// getLinkError returns the first failure that matched fanout.ErrNotReached. After one, CodeHolderUnreachable may be no finding about a holder.
func (k *CopyChecker) getLinkError() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.linkErr
}

func (k *CopyChecker) recordLinkError(err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.linkErr == nil && errors.Is(err, fanout.ErrNotReached) {
		k.linkErr = err
	}
}

// CheckRecords completes the Damage of records from StatRecord or ListOptions.RecordsOnly. Damage stays CodeOK only
// if the holder has decrypted the start of the copy, if enough holders of its shards have done so with theirs,
// or if the document was replaced, deleted or repeatedly handed off meanwhile. That applies to each chunk of a large document too.
func (k *CopyChecker) CheckRecords(records []*Record) {
	records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return record.hasMalformedAttributes })
	if len(records) == 0 {
		return
	}
	for _, record := range records {
		record.Damage, record.CopyDamage = cmp.Or(record.Damage, record.CopyDamage), CodeOK
		if record.rangeErr != nil { // The chunks are checked again.
			record.Damage, record.UnreadableRanges, record.rangeErr = CodeOK, nil, nil
		}
	}
	k.checkRecords(records, maxCheckedHolderCount)
	k.checkStripes(records)
	k.checkLargeDocuments(records)
}

// askHolders sets the Damage of the records whose holder does not confirm the copy.
func (k *CopyChecker) askHolders(records []*Record) {
	for chunk := range slices.Chunk(records, protocol.MaxCopyRefCount) {
		k.addHolders(chunk)
	}
	var pending sync.WaitGroup
	k.enqueueChecks(records, &pending)
	pending.Wait()
}

func (k *CopyChecker) checkRecords(records []*Record, holderCount int) {
	records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return record.Damage != CodeOK })
	k.askHolders(records)
	successors := k.confirmDamage(records)
	if len(successors) > 0 && holderCount > 1 {
		k.checkRecords(slices.Collect(maps.Values(successors)), holderCount-1)
	}
	for record, successor := range successors {
		record.Damage, record.isDecodable = successor.Damage, successor.isDecodable
	}
}

// FindLoss returns an error that satisfies IsLoss if the witnesses know that a document is lost. It asks no holder,
// and returns nil if it cannot tell. Use it to find out whether a read that failed with CodeHolderUnreachable can ever succeed.
func (c *Client) FindLoss(ctx context.Context, name string) (loss error) {
	if c.checkAccess(name) != nil {
		return nil
	}
	return wrapError("check", name, c.findLoss(ctx, c.resolveName(name)))
}

func (c *Client) findLoss(ctx context.Context, object target) error {
	sealed, err := c.fetchRecord(ctx, object)
	if err != nil || sealed.IsDecodable {
		return nil //nolint:nilerr // The caller reports its own failure.
	}
	record := c.describeCustody(object.name, sealed)
	record.Damage = cmp.Or(record.Damage, c.newRecordChecker(ctx, &record).findHolderDamage(&record))
	if IsLoss(record.Damage) && c.isAwaitingShards(ctx, object) {
		return nil
	}
	return record.describeDamage()
}

// findHolderDamage returns CodeHolderRevoked, or CodeOK also if it cannot tell. It must not run concurrently with CheckRecords.
func (k *CopyChecker) findHolderDamage(record *Record) Code {
	k.addHolders([]*Record{record})
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if holder := k.holders[record.Holder]; holder != nil {
		return holder.damage
	}
	return CodeOK
}

// addHolders finds out which holders are revoked. A revoked peer may be in hostile hands, so it gets no request.
func (k *CopyChecker) addHolders(records []*Record) {
	added := map[PeerID]bool{}
	k.mutex.Lock()
	for _, record := range records {
		if k.holders[record.Holder] == nil {
			added[record.Holder] = true
		}
	}
	k.mutex.Unlock()
	if len(added) == 0 {
		return
	}
	retired, err := k.findRetiredPeers(records[0].Group, slices.Collect(maps.Keys(added)))
	if err != nil {
		return // enqueueChecks reports their copies as unconfirmed.
	}
	for id := range added {
		// The administrator who revokes a peer knows it before the leader does.
		k.addHolder(id, slices.Contains(retired, id) || k.client.IsPeerRetired(id))
	}
}

func (k *CopyChecker) addHolder(id PeerID, isRetired bool) {
	holder := &checkedHolder{}
	if isRetired {
		holder.damage = CodeHolderRevoked
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.holders[id] == nil {
		k.holders[id] = holder
	}
}

// findRetiredPeers asks the leader of a group that has just answered.
func (k *CopyChecker) findRetiredPeers(group GroupID, peers []PeerID) ([]PeerID, error) {
	reply, err := callLeader[*protocol.RetiredPeers](k.ctx, k.client, group, &protocol.FindRetiredPeers{Peers: peers}, protocol.NewMajorityProbe())
	if k.recordLinkError(err); err != nil {
		return nil, err
	}
	return reply.Peers, nil
}

func (k *CopyChecker) enqueueChecks(records []*Record, pending *sync.WaitGroup) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, record := range records {
		holder := k.holders[record.Holder]
		if holder == nil {
			record.Damage = CodeHolderUnreachable
			continue
		}
		pending.Add(1)
		holder.queue = append(holder.queue, copyCheck{record, pending})
		if !holder.isRunning {
			holder.isRunning = true
			go k.drainQueue(record.Holder, holder)
		}
	}
}

// drainQueue is the only user of holder.damage while holder.isRunning is set.
func (k *CopyChecker) drainQueue(id PeerID, holder *checkedHolder) {
	for checks := k.takeChecks(holder); len(checks) > 0; checks = k.takeChecks(holder) {
		if holder.damage == CodeOK && !k.verifyCopies(id, checks) {
			holder.damage = CodeHolderUnreachable
		}
		for _, check := range checks {
			if holder.damage != CodeOK {
				check.record.Damage = holder.damage
			}
			check.pending.Done()
		}
	}
}

func (k *CopyChecker) takeChecks(holder *checkedHolder) (checks []copyCheck) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count := min(len(holder.queue), maxCheckedCopyCount)
	checks, holder.queue = holder.queue[:count], holder.queue[count:]
	if count == 0 {
		holder.queue, holder.isRunning = nil, false
	}
	return checks
}

// verifyCopies sets the Damage of the copies that a holder cannot read.
func (k *CopyChecker) verifyCopies(holder PeerID, checks []copyCheck) (isReachable bool) {
	request := &protocol.VerifyCopies{}
	for _, check := range checks {
		request.Copies = append(request.Copies, check.record.getCopyRef())
	}
	absent, err := k.requestVerification(holder, request)
	switch code := GetCode(err); {
	case code == CodeOK:
		for index, ref := range request.Copies {
			if slices.Contains(absent.Corrupt, ref) {
				checks[index].record.Damage = CodeCorrupt
			} else if slices.Contains(absent.Copies, ref) {
				checks[index].record.Damage = CodeMissing
			}
		}
	case code == CodeUnreachable, code == CodeDenied, code == CodeOverloaded, k.ctx.Err() != nil:
		return false
	case len(checks) == 1:
		checks[0].record.Damage = CodeHolderUnreachable
	default: // One read error fails the whole request.
		return k.verifyCopies(holder, checks[:len(checks)/2]) && k.verifyCopies(holder, checks[len(checks)/2:])
	}
	return true
}

func (k *CopyChecker) requestVerification(holder PeerID, request *protocol.VerifyCopies) (*protocol.AbsentCopies, error) {
	timeout := k.client.options.Timeout
	call := fanout.Call{Target: fmt.Sprint("holder ", holder), Queue: fanout.QueuePeers, ReplyTimeout: timeout, StallTimeout: timeout}
	absent, err := session.RunPacedCall(k.ctx, k.client.session, call, func(ctx context.Context) (*protocol.AbsentCopies, error) {
		for {
			absent, err := callResponsivePeer[*protocol.AbsentCopies](ctx, k.client, holder, request.Copies[0].Object, request)
			if GetCode(err) != CodeOverloaded || concurrency.SleepFor(ctx, checkRetryDelay) != nil {
				return absent, err
			}
		}
	})
	k.recordLinkError(err)
	return absent, err
}

// confirmDamage clears the damage of copies that are no longer current, and returns the new records of those that were handed off.
// No copy becomes current twice, so any other was current when its holder could not read it.
func (k *CopyChecker) confirmDamage(records []*Record) map[*Record]*Record {
	successors := map[*Record]*Record{}
	var mutex sync.Mutex
	var failedGroups sync.Map // Each costs one timeout.
	var fetches errgroup.Group
	fetches.SetLimit(maxRefetchCount)
	for _, record := range records {
		if record.Damage == CodeOK {
			continue
		}
		fetches.Go(func() error {
			if _, hasFailed := failedGroups.Load(record.Group); hasFailed {
				record.Damage = CodeHolderUnreachable
				return nil
			}
			query := &protocol.GetRecord{Object: record.ObjectID}
			current, err := callGroupInTurn[*protocol.Record](k.ctx, k.client, fanout.QueueGroups, record.Group, query, k.client.options.Timeout)
			k.recordLinkError(err)
			record.isDecodable = err == nil && current.IsDecodable
			switch {
			case GetCode(err) == CodeNotFound:
				record.Damage = CodeOK
			case err != nil:
				record.Damage = CodeHolderUnreachable
				if GetCode(err) == CodeNoMajority || errors.Is(err, fanout.ErrNotReached) {
					failedGroups.Store(record.Group, nil)
				}
			case current.Label.Version != record.Version:
				record.Damage = current.Damage
			case current.Label.Transfer != record.TransferID:
				successor := *record
				successor.Holder, successor.TransferID, successor.Damage = current.GetHolder(), current.Label.Transfer, current.Damage
				mutex.Lock()
				defer mutex.Unlock()
				successors[record] = &successor
			}
			return nil
		})
	}
	_ = fetches.Wait() // A fetch returns no error.
	return successors
}

// callResponsivePeer sends an idempotent request, and gives up early if the peer does not answer a ping on an uncongested link.
func callResponsivePeer[Reply protocol.Message](ctx context.Context, c *Client, peer PeerID, heldObject ObjectID, request protocol.Message) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pingTimer := time.AfterFunc(checkPingDelay, func() {
		// On a congested link the ping would add load, and its failure would prove nothing.
		if !c.isCongested() && c.checkPresence(ctx, peer, heldObject) != nil && !c.isCongested() {
			cancel()
		}
	})
	defer pingTimer.Stop()
	reply, err := session.Call[Reply](ctx, c.session, peer, request)
	if GetCode(err) == CodeUnreachable && ctx.Err() == nil {
		// The first call fails at once on a connection that predates a restart of the peer.
		return session.Call[Reply](ctx, c.session, peer, request)
	}
	return reply, err
}

// isCongested reports whether a reply may have waited behind the client's own downloads or requests recently.
func (c *Client) isCongested() bool {
	return c.windows.isCongested() || c.session.GetPacer().IsCongested(congestionPeriod)
}

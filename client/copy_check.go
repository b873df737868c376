package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"custody/internal/base/concurrency"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

const (
	// maxCheckedCopyCount bounds the disk reads that one request causes on a holder.
	maxCheckedCopyCount = 512
	maxActiveCheckCount = 256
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
	client   *Client
	ctx      context.Context
	capacity *semaphore.Weighted

	mutex   sync.Mutex
	holders map[PeerID]*checkedHolder // Only those whose revocation status is known.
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
	return &CopyChecker{client: c, ctx: ctx, capacity: semaphore.NewWeighted(maxActiveCheckCount), holders: map[PeerID]*checkedHolder{}}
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

// CheckRecords completes the Damage of records from StatRecord or ListOptions.RecordsOnly. Damage stays CodeOK only
// if the holder has decrypted the start of the copy, or if the document was replaced, deleted or repeatedly handed off meanwhile.
func (k *CopyChecker) CheckRecords(records []*Record) { k.checkRecords(records, maxCheckedHolderCount) }

func (k *CopyChecker) checkRecords(records []*Record, holderCount int) {
	records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return record.Damage != CodeOK })
	for chunk := range slices.Chunk(records, protocol.MaxCopyRefCount) {
		k.addHolders(chunk)
	}
	var pending sync.WaitGroup
	k.enqueueChecks(records, &pending)
	pending.Wait()
	successors := k.confirmDamage(records)
	if len(successors) > 0 && holderCount > 1 {
		k.checkRecords(slices.Collect(maps.Values(successors)), holderCount-1)
	}
	for record, successor := range successors {
		record.Damage = successor.Damage
	}
}

// FindLoss returns an error that satisfies IsLoss if the witnesses know that a document is lost. It asks no holder,
// and returns nil if it cannot tell. Use it to find out whether a read that failed with CodeHolderUnreachable can ever succeed.
func (c *Client) FindLoss(ctx context.Context, name string) (loss error) {
	if record, err := c.StatRecord(ctx, name); err == nil {
		record.Damage = cmp.Or(record.Damage, c.newRecordChecker(ctx, &record).findHolderDamage(&record))
		loss = record.CheckDamage()
	}
	return loss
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
	connection := k.client.session
	ctx, cancel := context.WithTimeout(k.ctx, k.client.options.Timeout)
	defer cancel()
	for {
		reply, err := callResponsivePeer[*protocol.RetiredPeers](ctx, k.client, connection.GetLeader(group), ObjectID{}, &protocol.FindRetiredPeers{Peers: peers})
		if err == nil {
			return reply.Peers, nil
		}
		if concurrency.SleepFor(ctx, checkRetryDelay) != nil {
			return nil, err
		}
		if _, err := session.CallGroup[*protocol.RecordPage](ctx, connection, group, protocol.NewMajorityProbe()); err != nil {
			return nil, err
		}
	}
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
	if err := k.capacity.Acquire(k.ctx, 1); err != nil {
		return nil, err
	}
	defer k.capacity.Release(1)
	ctx, cancel := context.WithTimeout(k.ctx, k.client.options.Timeout)
	defer cancel()
	for {
		absent, err := callResponsivePeer[*protocol.AbsentCopies](ctx, k.client, holder, request.Copies[0].Object, request)
		if GetCode(err) != CodeOverloaded || concurrency.SleepFor(ctx, checkRetryDelay) != nil {
			return absent, err
		}
	}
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
			current, err := callGroup[*protocol.Record](k.ctx, k.client, record.Group, &protocol.GetRecord{Object: record.ObjectID}, k.client.options.Timeout)
			switch {
			case GetCode(err) == CodeNotFound:
				record.Damage = CodeOK
			case err != nil:
				record.Damage = CodeHolderUnreachable
				if GetCode(err) == CodeNoMajority {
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
		if c.checkPresence(ctx, peer, heldObject) != nil && !c.windows.isCongested() {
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

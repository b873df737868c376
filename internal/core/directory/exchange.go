package directory

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// pageSize is the encoded size after which a page takes no further entry. It is
	// small because pages share a connection with consensus messages.
	pageSize = 128 << 10
	// callTimeout allows for a first packet that takes seconds.
	callTimeout = 10 * time.Second
	// A peer bucket is compared in up to 2^maxPartBits parts of at least minPartSize entries, so that one change does not transfer it whole.
	minPartSize = 2
	maxPartBits = 8
	// maxComparedPartCount bounds the work and the reply of one CompareParts.
	maxComparedPartCount = 1024
)

// Synchronize runs one anti-entropy exchange with a peer, and then runs done.
// It pulls every entry that t lacks, and pushes the orders that the peer lacks; success means that it has merged them.
func Synchronize(r *reactor.Reactor, t *Table, peer protocol.PeerID, done func(error)) {
	e := &exchange{reactor: r, table: t, peer: peer, merge: t.mergeEntries, done: done}
	e.compareDigests()
}

// SynchronizeOrders is Synchronize for only the orders, so that a revoked peer learns no address and no route.
func SynchronizeOrders(r *reactor.Reactor, t *Table, peer protocol.PeerID, done func(error)) {
	e := &exchange{reactor: r, table: t, peer: peer, isLimitedToOrders: true, merge: t.mergeEntries, done: done}
	e.compareDigests()
}

// exchange is the initiator's side of anti-entropy: it compares digests, pulls the
// parts that differ, and pushes the entries of those parts that it did not receive.
type exchange struct {
	reactor  *reactor.Reactor
	table    *Table
	peer     protocol.PeerID
	isGossip bool // Subscribe, and push records and routes as well as orders.
	merge    func(*protocol.DirectoryEntries) error
	done     func(error)

	isLimitedToOrders bool

	digestModulus     uint64
	partBits          uint8
	uncomparedBuckets []uint16              // Peer buckets that differ in parts that are not yet known.
	differingParts    []protocol.BucketPart // Those being pulled and pushed.
	received          map[digest]struct{}
	requestedRoutes   []entryKey
}

func (e *exchange) compareDigests() {
	if e.isGossip {
		// The next exchange has another modulus, and so finds the rare difference that this one misses.
		e.digestModulus = math.MaxUint16 - uint64(e.reactor.GetNow())%(math.MaxUint16/2)
	}
	request := &protocol.CompareDirectory{Root: e.table.feed.rootDigest, Subscribe: e.isGossip, DigestModulus: e.digestModulus, RouteRoot: e.table.feed.computeRouteRoot()}
	reactor.Call(e.reactor, e.peer, request, callTimeout, func(reply *protocol.DirectoryDigests, err error) {
		if err != nil || len(reply.Buckets) == 0 {
			e.done(err)
			return
		}
		if len(reply.Buckets) != bucketCount && len(reply.Buckets) != routeBucketCount {
			e.done(protocol.NewError(protocol.CodeInvalid, "peer %s sent %d bucket digests, expected %d", e.peer, len(reply.Buckets), bucketCount))
			return
		}
		e.partBits = uint8(min(bits.Len(uint(e.table.Peers.GetIDCount()/peerBucketCount/minPartSize/2)), maxPartBits))
		var parts []protocol.BucketPart
		for offset, remoteDigest := range reply.Buckets {
			switch index := bucketCount - len(reply.Buckets) + offset; {
			case e.areDigestsEqual(remoteDigest, e.table.feed.digests[index]):
			case e.isLimitedToOrders && getBucketKind(index) != ChangeOrder:
			case e.partBits > 0 && getBucketKind(index) == ChangePeer:
				e.uncomparedBuckets = append(e.uncomparedBuckets, uint16(index))
			default:
				parts = append(parts, protocol.BucketPart{Bucket: uint16(index)})
			}
		}
		e.exchangeParts(parts)
	})
}

func (e *exchange) areDigestsEqual(left, right digest) bool {
	return reduceDigest(left, e.digestModulus) == reduceDigest(right, e.digestModulus)
}

func reduceDigest(value digest, modulus uint64) digest {
	if modulus == 0 {
		return value
	}
	return value % modulus
}

func newDigestsReply(digests []digest, modulus uint64) *protocol.DirectoryDigests {
	for index := range digests {
		digests[index] = reduceDigest(digests[index], modulus)
	}
	return &protocol.DirectoryDigests{Buckets: digests}
}

func (e *exchange) compareParts() {
	buckets := e.uncomparedBuckets[:min(len(e.uncomparedBuckets), maxComparedPartCount>>e.partBits)]
	e.uncomparedBuckets = e.uncomparedBuckets[len(buckets):]
	if len(buckets) == 0 {
		e.done(nil)
		return
	}
	request := &protocol.CompareParts{Buckets: buckets, PartBits: e.partBits, DigestModulus: e.digestModulus}
	reactor.Call(e.reactor, e.peer, request, callTimeout, func(reply *protocol.DirectoryDigests, err error) {
		if expectedCount := len(buckets) << e.partBits; err == nil && len(reply.Buckets) != expectedCount {
			err = protocol.NewError(protocol.CodeInvalid, "peer %s sent %d part digests, expected %d", e.peer, len(reply.Buckets), expectedCount)
		}
		if err != nil {
			e.done(err)
			return
		}
		var parts []protocol.BucketPart
		for index, localDigest := range e.table.Peers.computePartDigests(buckets, e.partBits) {
			if !e.areDigestsEqual(localDigest, reply.Buckets[index]) {
				parts = append(parts, protocol.BucketPart{Bucket: buckets[index>>e.partBits], Part: uint8(index % (1 << e.partBits))})
			}
		}
		e.exchangeParts(parts)
	})
}

func (e *exchange) exchangeParts(parts []protocol.BucketPart) {
	e.differingParts, e.received, e.requestedRoutes = parts, map[digest]struct{}{}, nil
	e.pullPages(parts, 0)
}

func (e *exchange) pullPages(parts []protocol.BucketPart, offset int) {
	if len(parts) == 0 {
		e.pushPages(append(e.listUnreceivedEntries(), e.requestedRoutes...))
		return
	}
	request := &protocol.PullDirectory{Parts: parts, Offset: offset, PartBits: e.partBits, RoutePositions: e.table.Routes.listRoutePositions(parts)}
	reactor.Call(e.reactor, e.peer, request, callTimeout, func(page *protocol.DirectoryPage, err error) {
		if err == nil {
			err = e.checkProgress(request, page)
		}
		if err == nil {
			err = e.merge(&page.Entries)
		}
		if err != nil {
			e.done(err)
			return
		}
		if !e.isGossip {
			page.Entries.Peers = nil // None is pushed, and there may be millions.
		}
		visitDigests(&page.Entries, func(entryDigest digest) { e.received[entryDigest] = struct{}{} })
		for _, group := range page.OutdatedGroups {
			if e.isGossip && len(e.table.Routes.GetGroupConfig(group).Members) > 0 && len(e.requestedRoutes) < e.table.archive.GroupCount {
				e.requestedRoutes = append(e.requestedRoutes, entryKey{ChangeRoute, uint64(group)})
			}
		}
		e.pullPages(parts[page.CompletePartCount:], page.NextOffset)
	})
}

// checkProgress bounds the number of pages in an exchange.
func (e *exchange) checkProgress(request *protocol.PullDirectory, page *protocol.DirectoryPage) error {
	finishesPart := page.CompletePartCount > 0 && page.CompletePartCount <= len(request.Parts)
	advancesOffset := page.CompletePartCount == 0 && page.NextOffset > request.Offset
	if (finishesPart || advancesOffset) && page.NextOffset <= maxIDCount {
		return nil
	}
	return protocol.NewError(protocol.CodeInvalid, "peer %s answered a pull of %d parts at offset %d with %d complete parts and offset %d",
		e.peer, len(request.Parts), request.Offset, page.CompletePartCount, page.NextOffset)
}

func (e *exchange) listUnreceivedEntries() (keys []entryKey) {
	for _, part := range e.differingParts {
		if kind := getBucketKind(int(part.Bucket)); kind == ChangeRoute || kind == ChangePeer && !e.isGossip {
			continue
		}
		for key := range e.table.iterateKeys(part.Bucket, part.Part, e.partBits) {
			if _, isReceived := e.received[e.table.getEntryDigest(key)]; !isReceived {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (e *exchange) pushPages(keys []entryKey) {
	if len(keys) == 0 {
		e.compareParts()
		return
	}
	entries, rest := e.table.collectPage(keys)
	reactor.Call(e.reactor, e.peer, entries, callTimeout, func(_ *protocol.Done, err error) {
		if err == nil {
			e.pushPages(rest)
		} else {
			e.done(err)
		}
	})
}

// collectPage returns the first page of the entries that keys name, and the remaining keys.
func (t *Table) collectPage(keys []entryKey) (*protocol.DirectoryEntries, []entryKey) {
	entries := &protocol.DirectoryEntries{}
	for size := 0; len(keys) > 0 && size < pageSize; keys = keys[1:] {
		size += t.appendEntry(entries, keys[0])
	}
	return entries, keys
}

// answerCompare returns the reply to CompareDirectory.
func (t *Table) answerCompare(request *protocol.CompareDirectory) *protocol.DirectoryDigests {
	if request.Root == t.feed.rootDigest {
		return &protocol.DirectoryDigests{}
	}
	digests := slices.Clone(t.feed.digests[:])
	if request.RouteRoot != 0 && request.Root^request.RouteRoot == t.feed.rootDigest^t.feed.computeRouteRoot() {
		digests = digests[firstRouteBucket:]
	}
	return newDigestsReply(digests, request.DigestModulus)
}

// answerCompareParts returns the reply to CompareParts.
func (t *Table) answerCompareParts(request *protocol.CompareParts) protocol.Message {
	if request.PartBits > maxPartBits || len(request.Buckets)<<request.PartBits > maxComparedPartCount ||
		slices.ContainsFunc(request.Buckets, func(index uint16) bool { return getBucketKind(int(index)) != ChangePeer }) {
		return protocol.NewError(protocol.CodeInvalid, "comparison of %d buckets with PartBits %d is out of range", len(request.Buckets), request.PartBits)
	}
	return newDigestsReply(t.Peers.computePartDigests(request.Buckets, request.PartBits), request.DigestModulus)
}

// answerPull returns the reply to PullDirectory. Only a revocation shrinks a part, so
// another change between two pages can repeat an entry but cannot hide an older one.
func (t *Table) answerPull(request *protocol.PullDirectory) protocol.Message {
	if request.Offset < 0 || len(request.Parts) > maxComparedPartCount || request.PartBits > maxPartBits {
		return protocol.NewError(protocol.CodeInvalid, "pull of %d parts with PartBits %d at offset %d is out of range", len(request.Parts), request.PartBits, request.Offset)
	}
	isOmitted, outdated := t.Routes.compareRoutePositions(request)
	page, size := &protocol.DirectoryPage{OutdatedGroups: outdated}, 0
	for index, part := range request.Parts {
		if part.Bucket >= bucketCount || part.Part>>request.PartBits != 0 {
			return protocol.NewError(protocol.CodeInvalid, "pull names part %d of bucket %d, expected less than %d and %d", part.Part, part.Bucket, 1<<request.PartBits, bucketCount)
		}
		for key := range t.iterateKeys(part.Bucket, part.Part, request.PartBits) {
			if size >= pageSize {
				return page
			}
			isNeeded := key.kind != ChangeRoute || !isOmitted[protocol.GroupID(key.index)]
			page.NextOffset++
			if isNeeded && (index > 0 || page.NextOffset > request.Offset) {
				size += t.appendEntry(&page.Entries, key)
			}
		}
		page.CompletePartCount++
		page.NextOffset = 0
	}
	return page
}

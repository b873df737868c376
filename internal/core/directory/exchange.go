package directory

import (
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
)

// Synchronize runs one anti-entropy exchange with a peer, and then runs done.
// It pulls every entry that t lacks, and pushes the orders that the peer lacks; success means that it has merged them.
func Synchronize(r *reactor.Reactor, t *Table, peer protocol.PeerID, done func(error)) {
	e := &exchange{reactor: r, table: t, peer: peer, merge: t.mergeEntries, done: done}
	e.compareDigests()
}

// exchange is the initiator's side of anti-entropy: it compares digests, pulls the
// buckets that differ, and pushes the entries of those buckets that it did not receive.
type exchange struct {
	reactor  *reactor.Reactor
	table    *Table
	peer     protocol.PeerID
	isGossip bool // Subscribe, and push records and routes as well as orders.
	merge    func(*protocol.DirectoryEntries) error
	done     func(error)

	differingBuckets []uint16
	received         map[digest]struct{}
}

func (e *exchange) compareDigests() {
	request := &protocol.CompareDirectory{Root: e.table.rootDigest, Subscribe: e.isGossip}
	reactor.Call(e.reactor, e.peer, request, callTimeout, func(reply *protocol.DirectoryDigests, err error) {
		if err != nil || len(reply.Buckets) == 0 {
			e.done(err)
			return
		}
		if len(reply.Buckets) != bucketCount {
			e.done(protocol.NewError(protocol.CodeInvalid, "peer %s sent %d bucket digests, expected %d", e.peer, len(reply.Buckets), bucketCount))
			return
		}
		for index, remoteDigest := range reply.Buckets {
			if remoteDigest != e.table.buckets[index].digest {
				e.differingBuckets = append(e.differingBuckets, uint16(index))
			}
		}
		e.received = map[digest]struct{}{}
		e.pullPages(e.differingBuckets, 0)
	})
}

func (e *exchange) pullPages(buckets []uint16, offset int) {
	if len(buckets) == 0 {
		e.pushPages(e.listUnreceivedEntries())
		return
	}
	request := &protocol.PullDirectory{Buckets: buckets, Offset: offset}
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
		visitDigests(&page.Entries, func(entryDigest digest) { e.received[entryDigest] = struct{}{} })
		e.pullPages(buckets[page.CompleteBucketCount:], page.NextOffset)
	})
}

// checkProgress bounds the number of pages in an exchange.
func (e *exchange) checkProgress(request *protocol.PullDirectory, page *protocol.DirectoryPage) error {
	finishesBucket := page.CompleteBucketCount > 0 && page.CompleteBucketCount <= len(request.Buckets)
	advancesOffset := page.CompleteBucketCount == 0 && page.NextOffset > request.Offset
	if (finishesBucket || advancesOffset) && page.NextOffset <= max(MaxPeerCount, MaxOrderCount) {
		return nil
	}
	return protocol.NewError(protocol.CodeInvalid, "peer %s answered a pull of %d buckets at offset %d with %d complete buckets and offset %d",
		e.peer, len(request.Buckets), request.Offset, page.CompleteBucketCount, page.NextOffset)
}

func (e *exchange) listUnreceivedEntries() (keys []entryKey) {
	for _, bucketIndex := range e.differingBuckets {
		kind := getBucketKind(int(bucketIndex))
		if kind != ChangeOrder && !e.isGossip {
			continue
		}
		for _, index := range e.table.buckets[bucketIndex].indexes {
			key := entryKey{kind, index}
			if _, isReceived := e.received[e.table.getEntryDigest(key)]; !isReceived {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (e *exchange) pushPages(keys []entryKey) {
	if len(keys) == 0 {
		e.done(nil)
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
	if request.Root == t.rootDigest {
		return &protocol.DirectoryDigests{}
	}
	digests := make([]digest, bucketCount)
	for index := range digests {
		digests[index] = t.buckets[index].digest
	}
	return &protocol.DirectoryDigests{Buckets: digests}
}

// answerPull returns the reply to PullDirectory. Buckets only grow, so an
// insertion between two pages can repeat an entry but cannot hide an older one.
func (t *Table) answerPull(request *protocol.PullDirectory) protocol.Message {
	if request.Offset < 0 || len(request.Buckets) > bucketCount {
		return protocol.NewError(protocol.CodeInvalid, "pull of %d buckets at offset %d is out of range", len(request.Buckets), request.Offset)
	}
	page, size := &protocol.DirectoryPage{NextOffset: request.Offset}, 0
	for _, bucketIndex := range request.Buckets {
		if bucketIndex >= bucketCount {
			return protocol.NewError(protocol.CodeInvalid, "bucket index is %d, expected less than %d", bucketIndex, bucketCount)
		}
		for indexes := t.buckets[bucketIndex].indexes; page.NextOffset < len(indexes); page.NextOffset++ {
			if size >= pageSize {
				return page
			}
			size += t.appendEntry(&page.Entries, entryKey{getBucketKind(int(bucketIndex)), indexes[page.NextOffset]})
		}
		page.CompleteBucketCount++
		page.NextOffset = 0
	}
	return page
}

package operation

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// minSourceHedgeDelay keeps the scheduling delays of a local network from causing further requests.
const minSourceHedgeDelay = 50 * time.Millisecond

// unlistedCopies is the destination whose slots all searches share if the group considers their own copy available.
// An overloaded client sees every holder fail, and this bounds the load that its decoding adds.
var unlistedCopies = readDestination{group: protocol.MaxGroupCount}

// sourceSearch opens as many distinct shards of one stripe as that has columns. It asks for that many,
// replaces each that fails, and asks for further ones if some are much later than the others.
type sourceSearch struct {
	decoder        *decoder
	client         *Client
	stripe         *protocol.StripeLayout
	neededCount    int
	offset, length int64 // Within the sealed object.
	isCopyListed   bool  // The group lists the object's own copy as unavailable.

	hasSlot, isStopped bool
	startedAt          reactor.Instant
	hedgeTimer         *reactor.Timer
	untried            []protocol.ShardLocation // The best first.
	pending            []*shardRequest
	sources            []ColumnSource
	transientCount     int // Of the shards whose refusal may not last.
	failedHolders      []protocol.PeerID
}

// shardRequest follows one shard from holder to holder.
type shardRequest struct {
	shard     protocol.ShardLocation
	monitor   *monitor // Nil unless an exchange is running.
	missCount int
}

func (d *decoder) newSearch(stripe *protocol.StripeLayout) *sourceSearch {
	s := &sourceSearch{decoder: d, client: d.client, stripe: stripe, neededCount: stripe.ColumnSlots.CountSlots()}
	s.hedgeTimer = d.client.reactor.NewTimer(s.hedgeRequests)
	for _, index := range d.client.reactor.Random.Perm(len(stripe.Shards)) {
		switch shard := stripe.Shards[index]; {
		case shard.Label.Object == d.options.Object:
			s.offset, s.isCopyListed = min(d.selection.Offset, shard.Label.Size), shard.IsUnavailable
			s.length = min(d.selection.Length, shard.Label.Size-s.offset)
		case !d.client.table.Peers.IsRetired(shard.Holder): // A revoked peer may be in hostile hands.
			s.untried = append(s.untried, shard)
		}
	}
	slices.SortStableFunc(s.untried, func(left, right protocol.ShardLocation) int {
		return slices.Compare(s.rankShard(left), s.rankShard(right))
	})
	return s
}

// rankShard returns the costs of a shard, the most significant first.
func (s *sourceSearch) rankShard(shard protocol.ShardLocation) []int {
	getCost := func(isCostly bool) int {
		if isCostly {
			return 1
		}
		return 0
	}
	return []int{
		getCost(s.isLikelyUnavailable(shard)),
		s.decoder.failures.shardCounts[shard.Label.Object],
		getCost((s.decoder.prefersParity || s.stripe.CutSlots != 0) && !shard.Label.Object.IsParity()), // A cut member is longer than a row.
		getCost(s.client.table.Peers.IsOutboundOnly(shard.Holder)),
	}
}

func (s *sourceSearch) isLikelyUnavailable(shard protocol.ShardLocation) bool {
	return shard.IsUnavailable || s.client.isAbsentOrSuspect(shard.Holder)
}

func (s *sourceSearch) getDestination() readDestination {
	if s.isCopyListed {
		return readDestination{group: s.decoder.group}
	}
	return unlistedCopies
}

// acquireSlot starts the search in its turn. If that does not come, the deadline of the decoder ends it.
func (s *sourceSearch) acquireSlot() {
	s.client.readSlots.acquireSlot(s.getDestination(), s.decoder.retrier.getRemaining(), func(err error) {
		s.hasSlot, s.startedAt = err == nil, s.client.reactor.GetNow()
		if s.isStopped {
			s.releaseSlot()
		} else if s.hasSlot {
			s.continueSearch()
		}
	})
}

func (s *sourceSearch) releaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		s.client.readSlots.releaseSlot(s.getDestination(), nil)
	}
}

func (s *sourceSearch) isComplete() bool { return len(s.sources) == s.neededCount }

func (s *sourceSearch) continueSearch() {
	s.askShards(s.neededCount - len(s.sources))
	if s.isComplete() || len(s.pending) == 0 {
		s.cancelRequests()
		s.decoder.handleSearchEnd()
	}
}

// askShards asks for further shards until pendingCount requests are running. Most shards for which
// isLikelyUnavailable holds only cost a ping that gets no answer, so once one is needed, all are asked for at once.
func (s *sourceSearch) askShards(pendingCount int) {
	isLikelyUnavailable := false
	for len(s.untried) > 0 && (len(s.pending) < pendingCount || isLikelyUnavailable) {
		request := &shardRequest{shard: s.untried[0]}
		s.untried, s.pending, isLikelyUnavailable = s.untried[1:], append(s.pending, request), s.isLikelyUnavailable(request.shard)
		if isLikelyUnavailable {
			s.checkPresence(request)
		} else {
			s.requestColumn(request)
		}
	}
}

func (s *sourceSearch) checkPresence(request *shardRequest) {
	if request.shard.IsUnavailable {
		s.client.markListed(request.shard.Holder)
	}
	s.client.CheckPresence(request.shard.Holder, protocol.ObjectID{}, func(err error) {
		s.client.reactor.Defer(func() { // CheckPresence may answer while askShards is running.
			switch {
			case !slices.Contains(s.pending, request):
			case err != nil:
				s.handleReply(request, nil, nil, err)
			default:
				s.requestColumn(request)
			}
		})
	})
}

// getShardRange returns the range of shard that determines that of the search.
func (s *sourceSearch) getShardRange(shard protocol.ObjectID) (offset, length int64) {
	offset, length = protocol.GetRowRange(s.offset, s.length, s.stripe.GetPieceCount())
	scale := s.stripe.GetShardScale(shard)
	return offset * scale, length * scale
}

func (s *sourceSearch) requestColumn(request *shardRequest) {
	holder := request.shard.Holder
	offset, length := s.getShardRange(request.shard.Label.Object)
	message := &protocol.ColumnRequest{
		Group: s.decoder.group, Columns: []protocol.ColumnRef{{Stripe: s.stripe.ID, Object: request.shard.Label.Object}}, Offset: offset, Length: length,
	}
	exchange := s.decoder.options.Downloader.RequestColumn(holder, message, func(header *protocol.ColumnHeader, err error) {
		if running := request.monitor; running != nil {
			request.monitor, err = nil, cmp.Or(running.stopChecks(), err)
			s.client.recordExchangeError(holder, err)
			s.handleReply(request, running.exchange, header, err)
		}
	})
	request.monitor = s.client.startMonitor(holder, exchange, 0, s.decoder.retrier.getRemaining())
}

// handleReply takes a nil exchange if the holder has answered no ping.
func (s *sourceSearch) handleReply(request *shardRequest, exchange Exchange, header *protocol.ColumnHeader, err error) {
	shard := &request.shard
	_, length := s.getShardRange(shard.Label.Object)
	if err == nil && header.Holder == shard.Holder && header.Length == length {
		s.addSource(ColumnSource{Shard: shard.Label.Object, Holder: shard.Holder, Exchange: exchange})
	} else if exchange != nil {
		exchange.Cancel()
	}
	switch code := protocol.GetCode(err); {
	case err == nil && header.Holder == shard.Holder:
	case err == nil && request.missCount < maxMissCount:
		s.client.router.MergeContacts(header.Contacts)
		request.missCount, shard.Holder = request.missCount+1, header.Holder
		s.requestColumn(request)
		return
	case code == protocol.CodeUnreachable || code == protocol.CodeDenied:
		if !shard.IsUnavailable {
			s.failedHolders = append(s.failedHolders, shard.Holder)
		}
	case !isFinalReadCode(code):
		s.transientCount++
	}
	s.pending = slices.DeleteFunc(s.pending, func(other *shardRequest) bool { return other == request })
	s.continueSearch()
}

// addSource starts the hedge once half of the sources show how long a reply takes. There is none on a congested link,
// where it would add load, nor after wrong bytes, when the quickest sources may include the wrong one.
func (s *sourceSearch) addSource(source ColumnSource) {
	s.sources = append(s.sources, source)
	r := s.client.reactor
	if len(s.sources) >= s.neededCount/2 && !s.hedgeTimer.IsRunning() && !r.IsCongested() && s.decoder.failures.wrongCounts[s.stripe.ID] == 0 {
		s.hedgeTimer.Reset(max(r.GetNow()-s.startedAt, minSourceHedgeDelay))
	}
}

// hedgeRequests asks for one further shard for each that is late. The pings let later searches avoid a holder that is absent.
func (s *sourceSearch) hedgeRequests() {
	for _, request := range s.pending {
		s.client.CheckPresence(request.shard.Holder, protocol.ObjectID{}, func(error) {})
	}
	s.askShards(2 * (s.neededCount - len(s.sources)))
}

func (s *sourceSearch) maySucceedLater() bool {
	return len(s.sources)+s.transientCount >= s.neededCount
}

func (s *sourceSearch) describeShortage() error {
	return protocol.NewError(protocol.CodeUnreachable, "found %d shards of stripe %s, need %d", len(s.sources), s.stripe.ID, s.neededCount)
}

func (s *sourceSearch) cancelRequests() {
	s.hedgeTimer.Stop()
	for _, request := range s.pending {
		if request.monitor != nil {
			request.monitor.cancelExchange(nil)
			request.monitor = nil
		}
	}
	s.pending = nil
	s.releaseSlot()
}

// stopSearch also closes the sources.
func (s *sourceSearch) stopSearch() {
	s.isStopped = true
	s.cancelRequests()
	for _, source := range s.sources {
		source.Exchange.Cancel()
	}
	s.client.reportFailedHolders(s.decoder.group, s.failedHolders)
}

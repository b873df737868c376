package operation

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// reportInterval keeps the concurrent reads of a dead holder's documents from each reporting it. The leader needs longer for its ping.
	reportInterval = time.Second
	// skippedRetryCount omits the shortest delays of the backoff, because each attempt asks many peers.
	skippedRetryCount = 7
)

// Decoding is a range of one version that can be computed from the bodies of Sources.
type Decoding struct {
	Label          protocol.Label         // Of the recorded copy.
	Stripe         *protocol.StripeLayout // With the key of that member.
	Offset, Length int64                  // Within the sealed object. The sources supply its protocol.GetRowRange.
	Sources        []ColumnSource         // One for each column of Stripe.
}

// ColumnSource is a RequestColumn whose peer is sending the shard.
type ColumnSource struct {
	Shard    protocol.ObjectID
	Holder   protocol.PeerID
	Exchange Exchange
}

func (d *Decoding) getHeader() *protocol.ReadHeader {
	return &protocol.ReadHeader{Location: protocol.Location{Copy: d.Label.GetRef(), IsStriped: true}, Size: d.Label.Size, Length: d.Length}
}

// sourceFailures counts the failures that one Read has seen after its sources were open. The zero value has none.
type sourceFailures struct {
	shardCounts map[protocol.ObjectID]int
	wrongCounts map[protocol.StripeID]int // Of the choices of sources that decoded to wrong bytes.
}

func (f *sourceFailures) recordFailure(shard protocol.ObjectID) {
	if f.shardCounts == nil {
		f.shardCounts, f.wrongCounts = map[protocol.ObjectID]int{}, map[protocol.StripeID]int{}
	}
	f.shardCounts[shard]++
}

// recordWrongBytes counts against every source, because the bytes do not show which one is wrong.
// A search prefers the lowest counts, so with k columns, one of the next k searches omits any given source.
func (f *sourceFailures) recordWrongBytes(decoding *Decoding) {
	for _, source := range decoding.Sources {
		f.recordFailure(source.Shard)
	}
	f.wrongCounts[decoding.Stripe.ID]++
}

// decoder opens the sources of one range.
//
//	startDecoding → fetchStripes → searchNextStripe → handleSearchEnd → done
//	                      ↑               ↑                  │
//	                      └───────────────┴──────────────────┘
//
// The version, the stripe and the key come only from the group's confirmed answer to this decoder. A shard's bytes
// never change, so the search may begin earlier, from a hint. Its sources count if the answer names the same stripe.
type decoder struct {
	client    *Client
	options   ReadOptions
	group     protocol.GroupID
	selection Range
	failures  *sourceFailures
	// prefersParity selects the parity objects first, which no ordinary read checks.
	prefersParity bool
	retrier       retrier
	deadlineTimer *reactor.Timer
	done          func(*Decoding, error) // Nil once the decoder has ended.

	answer    *protocol.ObjectStripes // Nil while GetStripes is running.
	untried   []protocol.StripeLayout // Of answer.
	search    *sourceSearch           // Nil between searches.
	mayRetry  bool                    // A search since the answer has failed for a transient cause.
	lastError error                   // Why the latest search has failed.
}

func (c *Client) newDecoder(options ReadOptions, selection Range, failures *sourceFailures, timeout time.Duration, done func(*Decoding, error)) *decoder {
	d := &decoder{
		client: c, options: options, group: c.getGroup(options.Object), selection: selection, failures: failures,
		retrier: newRetrier(c.reactor, timeout), done: done,
	}
	d.retrier.retryCount = skippedRetryCount
	d.deadlineTimer = c.reactor.RunAfter(timeout, d.expireDecoding)
	return d
}

// DecodeFromParity passes to done the sources of a whole object, with as many parity objects as answer. It does not ask the holder,
// and requires a group that has stripes. The caller must cancel each source.
func (c *Client) DecodeFromParity(options ReadOptions, done func(*Decoding, error)) {
	d := c.newDecoder(options, Range{Length: protocol.MaxObjectSize}, &sourceFailures{}, options.Timeout, done)
	d.prefersParity = true
	d.startDecoding(nil)
}

func (d *decoder) startDecoding(hints []protocol.StripeLayout) {
	if len(hints) > 0 && d.failures.wrongCounts[hints[0].ID] == 0 {
		d.startSearch(&hints[0])
	}
	d.fetchStripes()
}

func (d *decoder) fetchStripes() {
	if d.done == nil {
		return
	}
	d.answer, d.mayRetry = nil, false
	routing.Call(d.client.router, d.group, &protocol.GetStripes{Object: d.options.Object}, d.retrier.getRemaining(), func(answer *protocol.ObjectStripes, err error) {
		switch {
		case d.done == nil:
		case err != nil:
			d.finishDecoding(nil, d.selection.convertAbsence(err))
		case d.selection.Version != 0 && d.selection.Version != answer.Record.Label.Version:
			d.finishDecoding(nil, d.selection.newReplacedError())
		default:
			d.acceptAnswer(answer)
		}
	})
}

func (d *decoder) acceptAnswer(answer *protocol.ObjectStripes) {
	d.answer, d.untried = answer, slices.Clone(answer.Stripes)
	slices.SortStableFunc(d.untried, func(left, right protocol.StripeLayout) int {
		return cmp.Or(cmp.Compare(d.failures.wrongCounts[left.ID], d.failures.wrongCounts[right.ID]), cmp.Compare(countLackingShards(&left), countLackingShards(&right)))
	})
	switch {
	case d.search == nil:
		d.searchNextStripe()
	case d.findConfirmedStripe() == nil:
		d.search.stopSearch()
		d.searchNextStripe()
	case d.search.isComplete():
		d.handleSearchEnd()
	}
}

// countLackingShards returns how many of the shards that a decoding needs are listed as unavailable.
func countLackingShards(stripe *protocol.StripeLayout) int {
	count := stripe.ColumnSlots.CountSlots()
	for _, shard := range stripe.Shards {
		if !shard.IsUnavailable {
			count--
		}
	}
	return max(count, 0)
}

// findConfirmedStripe returns the stripe of the search as the answer has it, or nil.
func (d *decoder) findConfirmedStripe() *protocol.StripeLayout {
	for index, stripe := range d.answer.Stripes {
		if stripe.ID == d.search.stripe.ID {
			return &d.answer.Stripes[index]
		}
	}
	return nil
}

func (d *decoder) searchNextStripe() {
	d.search = nil
	for len(d.untried) > 0 {
		stripe := &d.untried[0]
		d.untried = d.untried[1:]
		wrongCount := d.failures.wrongCounts[stripe.ID]
		if wrongCount <= stripe.ColumnSlots.CountSlots() {
			d.startSearch(stripe)
			return
		}
		d.lastError = protocol.NewError(protocol.CodeCorrupt, "%d choices of the shards of stripe %s have decoded to wrong bytes", wrongCount, stripe.ID)
	}
	if d.mayRetry {
		d.retrier.scheduleAttempt(d.fetchStripes, d.expireDecoding)
	} else {
		d.finishDecoding(nil, cmp.Or[error](d.lastError, protocol.NewError(protocol.CodeMissing, "the version is in no stripe")))
	}
}

func (d *decoder) startSearch(stripe *protocol.StripeLayout) {
	d.search = d.newSearch(stripe)
	d.search.acquireSlot()
}

// handleSearchEnd runs when the search has enough sources, or has asked for every shard.
func (d *decoder) handleSearchEnd() {
	search := d.search
	switch {
	case !search.isComplete():
		d.lastError, d.mayRetry, d.search = search.describeShortage(), d.mayRetry || search.maySucceedLater(), nil
		search.stopSearch()
		if d.answer != nil {
			d.searchNextStripe()
		}
	case d.answer != nil:
		decoding := &Decoding{Label: d.answer.Record.Label, Stripe: d.findConfirmedStripe(), Offset: search.offset, Length: search.length, Sources: search.sources}
		search.sources = nil
		if holder := d.answer.Record.GetHolder(); !search.isCopyListed && d.client.isAbsentOrSuspect(holder) {
			search.failedHolders = append(search.failedHolders, holder)
		}
		d.finishDecoding(decoding, nil)
	}
}

func (d *decoder) expireDecoding() {
	switch {
	case d.done == nil:
	case d.answer != nil && d.search != nil:
		d.finishDecoding(nil, d.search.describeShortage())
	default:
		d.finishDecoding(nil, cmp.Or(d.lastError, newNoMajorityError(d.group)))
	}
}

func (d *decoder) finishDecoding(decoding *Decoding, err error) {
	done := d.done
	d.stopDecoding()
	done(decoding, err)
}

// stopDecoding closes the sources that no Decoding has taken. done does not run afterwards.
func (d *decoder) stopDecoding() {
	d.done = nil
	d.deadlineTimer.Stop()
	if d.search != nil {
		d.search.stopSearch()
		d.search = nil
	}
}

// reportFailedHolders lets the leader notice a missing holder before its own supervision does.
func (c *Client) reportFailedHolders(group protocol.GroupID, holders []protocol.PeerID) {
	if now := c.reactor.GetNow(); len(holders) > 0 && now >= c.nextReportAt[group] {
		c.nextReportAt[group] = now + reportInterval
		routing.Call(c.router, group, &protocol.ReportSources{FailedHolders: holders}, minConclusiveWait, func(*protocol.Done, error) {})
	}
}

// reportWrongStripe asks the leader to check a stripe whose shards have decoded to wrong bytes.
func (c *Client) reportWrongStripe(group protocol.GroupID, stripe protocol.StripeID) {
	routing.Call(c.router, group, &protocol.ReportSources{WrongStripes: []protocol.StripeID{stripe}}, minConclusiveWait, func(*protocol.Done, error) {})
}

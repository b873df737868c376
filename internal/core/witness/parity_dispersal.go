package witness

import (
	"slices"
	"time"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// A scan reads scannedStripeCount stripes at each tick, which takes about 2 ms. The next one follows after
	// scanPausePerStripe for each stripe, and at least after minScanPause.
	scannedStripeCount = 1024
	scanPausePerStripe = 500 * time.Microsecond
	minScanPause       = time.Second
	// cleanScanPausePerStripe follows a scan that has found nothing, as nearly all do in a large archive.
	cleanScanPausePerStripe = 4 * scanPausePerStripe
	// While scans keep finding as many shards, their holders find no receiver, and the pause doubles up to maxScanPause.
	maxScanPause = 16 * time.Second
)

// disperser keeps the shards of each stripe on enough holders. It refuses a handoff that would concentrate them, and has shards
// moved where an evacuation, a fill or a lack of receivers has done so. That needs no decoding, and is outside the budget of repair.
type disperser struct {
	leaderContext
	unapplied stripes.Moves

	nextScanAt      reactor.Instant
	scannedPosition protocol.Position // The ledger's, at the start of the last scan.
	scannedTarget   int
	cursor          protocol.StripeID // Zero between scans.
	// foundCount has the shards of the running scan, and previousCount those of the last one.
	foundCount, previousCount int
	stalledScanCount          int
}

// getSpreadTarget returns the target of stripes.Guard.AdmitsHandoff. That of protocol.SpreadTarget is at least 1,
// because an archive that is too small for a target also reports documents as protected.
func (d *disperser) getSpreadTarget(level protocol.SpreadLevel) int {
	switch level {
	case protocol.SpreadRemaining:
		return 0
	case protocol.SpreadProtected:
		return 1
	default:
		return max(d.table.GetTargetTolerance(), 1)
	}
}

// isExempt lets P5 win in two cases. An archive that promises no protection restricts only the documents of established stripes.
// And one that has shrunk so far that no peer's return would let rotation continue admits a fatal receiver.
func (d *disperser) isExempt(shard *records.Object, target int) bool {
	return d.table.GetTargetTolerance() == 0 && !shard.Label.Object.IsParity() && !d.getStripes().HasEstablishedStripe(shard) ||
		target == 0 && d.table.CountEnrolledHolders() < minPresentHolderCount
}

func (d *disperser) admitsHandoff(shard *records.Object, receiver protocol.PeerID, target int) bool {
	return d.getStripes().GetGuard().AdmitsHandoff(shard, receiver, target, d.unapplied) || d.isExempt(shard, target)
}

// recheckHandoff returns a replyFunc that aborts a prepared handoff whose receiver is fatal. checkHandoff sees no unapplied entry,
// such as a delete or one of an earlier term, and admits the repetition of a request that a deposed leader has logged in that state.
func (d *disperser) recheckHandoff(request *protocol.PrepareHandoff, reply replyFunc) replyFunc {
	if request.Spread == protocol.SpreadUnchecked {
		return reply
	}
	return func(result protocol.Message) {
		prepared, isPrepared := result.(*protocol.Prepared)
		if !isPrepared || d.getStripes().GetStripeCount() == 0 {
			reply(result)
			return
		}
		refusal, isFatal := &protocol.HandoffRefusal{}, false
		for index, ref := range request.Copies {
			refusal.Indexes = append(refusal.Indexes, index)
			if shard := d.leader.GetLedger().GetRecords().FindObject(ref.Object); shard != nil && !isFatal {
				isFatal = d.getStripes().GetGuard().HasFatalHandoff(shard) && !d.isExempt(shard, 0)
			}
		}
		if isFatal {
			d.reactor.Defer(func() { d.proposeOwnCommand(&protocol.Abort{Transfer: prepared.Transfer}) })
			result = refusal
		}
		reply(result)
	}
}

// checkHandoff returns nil if the receiver may have every copy.
func (d *disperser) checkHandoff(sender protocol.PeerID, request *protocol.PrepareHandoff) (refusal *protocol.HandoffRefusal) {
	table, stored := d.getStripes(), d.leader.GetLedger().GetRecords()
	if request.Spread == protocol.SpreadUnchecked || table.GetStripeCount() == 0 {
		return nil
	}
	target, cursor := d.getSpreadTarget(request.Spread), stored.NewCursor()
	for index, ref := range request.Copies {
		shard := cursor.FindObject(ref.Object)
		if shard == nil || stored.GetHolder(shard) != sender || d.admitsHandoff(shard, request.Receiver, target) {
			continue
		}
		if refusal == nil {
			refusal = &protocol.HandoffRefusal{
				BelowTarget: table.GetGuard().ListRefusedReceivers(shard, d.getSpreadTarget(protocol.SpreadTarget), d.unapplied),
				Unprotected: table.GetGuard().ListRefusedReceivers(shard, 1, d.unapplied),
			}
			refusal.Fatal = slices.Clone(refusal.Unprotected)
		}
		refusal.Fatal = slices.DeleteFunc(refusal.Fatal, func(peer protocol.PeerID) bool { return d.admitsHandoff(shard, peer, 0) })
		refusal.Indexes = append(refusal.Indexes, index)
	}
	return refusal
}

// trackHandoff makes checkHandoff count a request until the returned function has got its result.
func (d *disperser) trackHandoff(request *protocol.PrepareHandoff, reply replyFunc) replyFunc {
	table := d.getStripes()
	reply = d.recheckHandoff(request, reply)
	if table.GetStripeCount() == 0 {
		return reply
	}
	type trackedMove struct {
		stripe protocol.StripeID
		move   stripes.Move
	}
	tracked, cursor := make([]trackedMove, 0, len(request.Copies)), d.leader.GetLedger().GetRecords().NewCursor()
	for _, ref := range request.Copies {
		if shard := cursor.FindObject(ref.Object); shard != nil {
			for stripe := range table.IterateStripesOf(shard) {
				move := stripes.Move{Object: ref.Object, Receiver: request.Receiver}
				tracked, d.unapplied[stripe.ID] = append(tracked, trackedMove{stripe.ID, move}), append(d.unapplied[stripe.ID], move)
			}
		}
	}
	return func(result protocol.Message) {
		for _, ended := range tracked {
			if moves := d.unapplied[ended.stripe]; len(moves) == 1 {
				delete(d.unapplied, ended.stripe)
			} else {
				index := slices.Index(moves, ended.move)
				d.unapplied[ended.stripe] = slices.Delete(moves, index, index+1)
			}
		}
		reply(result)
	}
}

func (d *disperser) handleTick() {
	table, now := d.getStripes(), d.reactor.GetNow()
	if table.GetStripeCount() == 0 || !d.runsParity() || d.cursor == 0 && now < d.nextScanAt {
		return
	}
	if d.cursor == 0 {
		// A peer that becomes eligible causes no entry, so an idle group is scanned too, at the longest pause.
		position, target := d.leader.GetLedger().GetApplied(), d.getSpreadTarget(protocol.SpreadTarget)
		if d.previousCount == 0 && position == d.scannedPosition && target == d.scannedTarget && now-d.nextScanAt < maxScanPause {
			return
		}
		d.scannedPosition, d.scannedTarget = position, target
	}
	d.scanStripes()
	if d.cursor != 0 {
		return
	}
	if d.stalledScanCount++; d.foundCount == 0 || d.foundCount != d.previousCount {
		d.stalledScanCount = 0
	}
	pausePerStripe := scanPausePerStripe
	if d.foundCount == 0 {
		pausePerStripe = cleanScanPausePerStripe
	}
	pause := max(reactor.Backoff{Min: minScanPause, Max: maxScanPause}.GetDelay(d.stalledScanCount), time.Duration(table.GetStripeCount())*pausePerStripe)
	d.nextScanAt, d.previousCount, d.foundCount = now+pause, d.foundCount, 0
}

// scanStripes advances cursor.
func (d *disperser) scanStripes() {
	table, stored, presentCount := d.getStripes(), d.leader.GetLedger().GetRecords(), d.countPresentHolders()
	start, concentrated, scannedCount := d.cursor, copiesByHolder{}, 0
	d.cursor = 0
	for stripe := range table.IterateStripes(start) {
		if scannedCount++; scannedCount > scannedStripeCount {
			d.cursor = stripe.ID
			break
		}
		for _, shard := range table.GetGuard().ListConcentratedShards(stripe, d.scannedTarget, presentCount) {
			concentrated[stored.GetHolder(shard)] = append(concentrated[stored.GetHolder(shard)], shard.Label.GetRef())
			d.foundCount++
		}
	}
	concentrated.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		request := &protocol.DisperseShards{Group: d.group, Copies: copies}
		reactor.Call(d.reactor, holder, request, d.reactor.ScalePeerTimeout(holder, notificationRetryDelay), func(*protocol.Done, error) {})
	})
}

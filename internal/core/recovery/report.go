package recovery

import "custody/internal/protocol"

// completeReports first reads the progress of the closed groups again. One may have opened by itself while the run described the records of another.
func (r *Run) completeReports(done func()) {
	closed := r.selectGroups(func(g *groupRun) bool { return !g.IsOpen && !g.IsDryRun })
	visitItems(closed, groupConcurrency, func(g *groupRun, done func()) {
		callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation}, done, func(progress *protocol.RecoveryProgress) {
			r.applyProgress(g, progress)
			done()
		})
	}, func() { r.acceptDecoded(func() { r.reportRecords(done) }) })
}

// acceptDecoded gives the administrator's consent to each open group that awaits it.
func (r *Run) acceptDecoded(done func()) {
	visitItems(r.selectGroups(func(g *groupRun) bool { return r.options.AcceptsDecoded && g.IsOpen && !g.IsDryRun && !g.isHealthy }), groupConcurrency, func(g *groupRun, done func()) {
		callGroup(r, g, &protocol.GetGroupStatus{}, done, func(status *protocol.GroupStatus) {
			callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation, AcceptsDecoded: true}, done, func(progress *protocol.RecoveryProgress) {
				g.DecodedCount, g.UnrecoveredCount = status.Parity.AwaitingConsentCount, progress.UnrecoveredCount
				done()
			})
		})
	}, done)
}

// reportRecords reads the quarantined versions of each rebuilt group, and the number of records on each holder.
func (r *Run) reportRecords(done func()) {
	groups := r.selectGroups(func(g *groupRun) bool { return g.IsResumed || !g.IsDryRun })
	visitItems(groups, groupConcurrency, func(g *groupRun, done func()) {
		callGroup(r, g, &protocol.GetGroupStatus{IncludeHolders: true}, done, func(status *protocol.GroupStatus) {
			g.RecordCounts, g.DecodableCount = map[protocol.PeerID]int64{}, status.Parity.AwaitingConsentCount
			// A closed group lists no record for countMovedCopy. It also accepts no write, so each intact record was adopted.
			if !g.IsOpen {
				g.AdoptedCount += min(len(g.supersededVersions), max(int(status.ObjectCount-status.DamagedCount)-g.AdoptedCount, 0))
			}
			for _, load := range status.Holders {
				g.RecordCounts[load.Holder] = load.ObjectCount
			}
			if len(status.KeptHolders) == 0 {
				g.Err = g.checkNeedsRecovery()
				done()
				return
			}
			r.visitPages(g, protocol.ListRecords{ListsKept: true}, func(records []protocol.Record, done func()) {
				g.KeptRecords = append(g.KeptRecords, records...)
				done()
			}, done)
		})
	}, done)
}

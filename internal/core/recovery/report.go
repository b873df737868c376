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
	}, func() { r.reportRecords(done) })
}

// reportRecords reads the quarantined versions of each rebuilt group, and the number of records on each holder.
func (r *Run) reportRecords(done func()) {
	groups := r.selectGroups(func(g *groupRun) bool { return g.IsResumed || !g.IsDryRun })
	visitItems(groups, groupConcurrency, func(g *groupRun, done func()) {
		callGroup(r, g, &protocol.GetGroupStatus{IncludeHolders: true}, done, func(status *protocol.GroupStatus) {
			g.RecordCounts = map[protocol.PeerID]int64{}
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

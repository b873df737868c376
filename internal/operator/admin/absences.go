package admin

import (
	"fmt"
	"time"

	"custody/internal/base/health"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// A recovery and a confirmed setting need a majority of all unretired peers, however long those have been absent.
// Only the administrator may retire one, because the two sides of a long split would retire each other.

// absenceWarningDivisor makes the status warn from a sixth of the peers on. A third of the others may then still sleep beside a majority.
const absenceWarningDivisor = 6

// absenceThresholds are the values of 'revoke --absent-for' that the status suggests, in descending order. The last exceeds a night.
var absenceThresholds = [...]time.Duration{30 * 24 * time.Hour, 7 * 24 * time.Hour, 3 * 24 * time.Hour, 24 * time.Hour}

// absenceSpreadPeriod covers the gossip of a report of absence, and the time for which each peer then awaits a refutation.
const absenceSpreadPeriod = 2 * time.Minute

// isAbsentForAllLeaders reports whether a query need not name the peer as excluded. A recent report is not in effect at every leader.
func (p *Peer) isAbsentForAllLeaders() bool {
	return !p.AbsentSince.IsZero() && time.Since(p.AbsentSince) > absenceSpreadPeriod
}

// absenceCounts describes the unretired peers, including the expired ones.
type absenceCounts struct {
	peerCount    int
	absentCounts [len(absenceThresholds)]int // Of the peers that have been absent for at least each threshold.
}

func countAbsences(table *directory.Table, now protocol.Timestamp) (counts absenceCounts) {
	for record := range table.Peers.IterateAllRecords {
		if table.Peers.IsRetired(record.ID) {
			continue
		}
		counts.peerCount++
		for index, threshold := range absenceThresholds {
			counts.absentCounts[index] += countIf(record.AbsentSince != 0 && now.Sub(record.AbsentSince) >= threshold)
		}
	}
	return counts
}

// findLongAbsences suggests the longest threshold that selects at least half of the absent peers, because a revoked volunteer needs a new invitation.
func findLongAbsences(s *Survey) health.Finding {
	counts := s.absences.absentCounts
	absentCount, index := counts[len(counts)-1], 0
	if absenceWarningDivisor*absentCount < s.absences.peerCount {
		return health.Finding{}
	}
	for 2*counts[index] < absentCount {
		index++
	}
	return reportCount(absentCount, "peer", health.LevelWarning, "peers_long_absent",
		fmt.Sprintf("%%s of %d absent for over a day; a recovery and a change of settings need answers from more than half of all peers", s.absences.peerCount),
		fmt.Sprintf("unless the network is split, run 'custody revoke --absent-for %.0fh'", absenceThresholds[index].Hours()))
}

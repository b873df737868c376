package admin

import (
	"fmt"

	"custody/internal/base/health"
	"custody/internal/base/units"
	"custody/internal/protocol"
)

// "Sizing" in docs/operator-guide.md derives these limits.
const (
	// maxGroupRecordCount is about 60 MB of each witness's memory, and a snapshot of two minutes at 2 Mbit/s.
	maxGroupRecordCount = 200_000
	// maxPeerRecordCount is about 150 MB of memory, for all groups of one witness.
	maxPeerRecordCount = 500_000
)

func findOversizedGroups(s *Survey) health.Finding {
	count := countMatches(s.Groups, func(group *Group) bool { return group.ObjectCount > maxGroupRecordCount })
	return reportCount(count, "group", health.LevelWarning, "groups_oversized",
		fmt.Sprintf("%%s with over %d documents: witnesses need much memory, and are slow to replace", maxGroupRecordCount),
		"the number of groups is permanent, so store further documents in a new archive, with one group for each 40000 documents")
}

func findOverloadedWitnesses(s *Survey) health.Finding {
	recordCounts := map[protocol.PeerID]int64{}
	for index := range s.Groups {
		for _, witness := range s.Groups[index].Witnesses {
			recordCounts[witness] += s.Groups[index].ObjectCount
		}
	}
	count := countMatches(s.Peers, func(peer *Peer) bool { return recordCounts[peer.ID] > maxPeerRecordCount })
	return reportCount(count, "peer", health.LevelWarning, "witnesses_overloaded",
		fmt.Sprintf("%%s with the records of over %d documents in memory", maxPeerRecordCount),
		"add peers that accept inbound connections, to which groups then spread by themselves")
}

func findSlowWitnesses(s *Survey) health.Finding {
	peers := s.listPeers(func(peer *Peer) bool {
		return peer.reportedReplicaCount > 0 && peer.isUplinkMeasured && peer.UplinkBitsPerSecond < 8*protocol.MinWitnessUplink
	})
	finding := reportCount(len(peers), "peer", health.LevelWarning, "witnesses_slow",
		fmt.Sprintf("a witness's traffic can make documents unreadable on %%s with an uplink below %s", units.Rate(protocol.MinWitnessUplink)),
		"wait a minute for faster peers to take the seats. If it lasts, add peers that accept inbound connections, or have --max-upload raised")
	return appendPeers(finding, peers, func(peer *Peer) string { return fmt.Sprintf("%s (%d replicas)", peer.ID, peer.reportedReplicaCount) })
}

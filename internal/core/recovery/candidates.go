package recovery

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// candidate is a copy that the rebuilt group could adopt.
type candidate struct {
	candidateSource
	label  protocol.Label
	origin protocol.HistoryPoint
	state  copyState
}

// candidateSource is what the candidates of one Adopt command share.
type candidateSource struct {
	holder     protocol.PeerID
	lacksBytes bool
}

// copyState orders the copies of one version, the best first.
type copyState uint8

const (
	copyIsReadable copyState = iota
	copyHasReadError
	copyLacksBytes
)

func newCandidate(holder protocol.PeerID, listed protocol.ListedCopy) candidate {
	found := candidate{candidateSource: candidateSource{holder: holder}, label: listed.Label, origin: listed.Origin}
	if listed.HasReadError {
		found.state = copyHasReadError
	} else if !listed.HasBytes {
		found.state, found.lacksBytes = copyLacksBytes, true
	}
	return found
}

// compareCandidates puts the newest version first, and within it the readable copies.
func compareCandidates(left, right candidate) int {
	return cmp.Or(cmp.Compare(right.label.Version, left.label.Version), cmp.Compare(left.state, right.state), cmp.Compare(right.label.Transfer, left.label.Transfer))
}

// listCandidates fences every peer, and gathers the best copy of each version from an earlier generation.
func (r *Run) listCandidates(done func()) {
	groups := r.selectGroups((*groupRun).needsListing)
	if len(groups) == 0 {
		done()
		return
	}
	var query protocol.ListCopies
	for _, g := range groups {
		query.Groups = append(query.Groups, g.Group)
		if !r.options.IsDryRun {
			query.Fences = append(query.Fences, g.route)
		}
	}
	r.visitPeers(r.listResponsivePeers(), func(peer protocol.PeerID, done func(error)) { r.listPages(peer, query, done) }, func() {
		slices.Sort(r.listedPeers)
		unlisted := excludePeers(r.listUnretiredPeers(), r.listedPeers)
		for _, g := range groups {
			g.UnreachablePeers, g.DamagedPeers = unlisted, r.damagedPeers
			for object, copies := range g.candidates {
				slices.SortFunc(copies, compareCandidates)
				if !object.IsParity() {
					g.FoundObjectCount++
					if len(unlisted) > 0 {
						g.postponeReadErrors(copies)
					}
				}
				g.candidates[object] = slices.CompactFunc(copies, func(left, right candidate) bool {
					return left.label.Version == right.label.Version && left.label.Digest == right.label.Digest
				})
			}
		}
		done()
	})
}

func (r *Run) listPages(peer protocol.PeerID, query protocol.ListCopies, done func(error)) {
	callPeer(r, peer, new(query), func(page *protocol.CopyPage, err error) {
		if err != nil {
			done(err)
			return
		}
		for _, id := range page.SupersededGroups {
			if g := r.groupsByID[id]; g != nil {
				g.Err = protocol.NewError(protocol.CodeSuperseded, "another recovery has replaced generation %d of group %d, so repeat the command", g.Generation, id)
			}
		}
		for _, id := range page.UnmergedGroups {
			if g := r.groupsByID[id]; g != nil && !slices.Contains(g.unmergedWitnesses, protocol.Member{Peer: peer}) {
				g.unmergedWitnesses = append(g.unmergedWitnesses, protocol.Member{Peer: peer})
			}
		}
		for _, listed := range page.Copies {
			label := listed.Label
			g := r.groupsByID[label.Object.GetGroup(r.config.Table.GetArchive().GroupCount)]
			if g != nil && protocol.Position(label.Version).GetGeneration() < g.Generation {
				g.candidates[label.Object] = append(g.candidates[label.Object], newCandidate(peer, listed))
			}
		}
		if page.HasMore {
			query.After = page.Next
			r.listPages(peer, query, done)
			return
		}
		if page.HasDamagedLabels {
			r.damagedPeers = append(r.damagedPeers, peer)
		} else if !page.HasUnsavedFences {
			r.listedPeers = append(r.listedPeers, peer)
		}
		done(nil)
	})
}

// postponeReadErrors leaves the copies with a read error, and their holders, to a later run.
// The error may be permanent, and an unresponsive peer may have an intact copy.
func (g *groupRun) postponeReadErrors(copies []candidate) {
	for index := range copies {
		if found := &copies[index]; found.state == copyHasReadError {
			found.lacksBytes, g.postponedPeers[found.holder] = true, true
		}
	}
}

// excludePeers returns the elements of peers that are not in excluded, which must be sorted.
func excludePeers(peers, excluded []protocol.PeerID) []protocol.PeerID {
	remaining := []protocol.PeerID{}
	for _, peer := range peers {
		if _, isExcluded := slices.BinarySearch(excluded, peer); !isExcluded {
			remaining = append(remaining, peer)
		}
	}
	return remaining
}

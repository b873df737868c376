package placement

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// With testScale, a peer with an Uplink of 100 kB/s has a capacity of 9.2 MB.
var testScale = Scale{Epoch: 100 * time.Second, FairByteCount: 10e6, TransferSize: 1e6}

func newDeclined(id protocol.PeerID, byteCount int64) Candidate {
	return Candidate{ID: id, load: &protocol.LoadReport{ByteCount: byteCount, Uplink: 100e3, Storage: 1e9, IsDeclined: true}}
}

func TestRankCandidates(t *testing.T) {
	for name, test := range map[string]struct {
		candidates []Candidate
		progress   Progress
		expected   []protocol.PeerID
	}{
		"equal ones keep their order": {candidates: []Candidate{{ID: 3}, {ID: 1}, {ID: 2}}, expected: []protocol.PeerID{3, 1, 2}},
		"a peer of the class that has declined precedes those outside it": {
			candidates: []Candidate{{ID: 1, IsOutsideClass: true}, newDeclined(2, 8e6), {ID: 3, IsPreviousHolder: true}}, expected: []protocol.PeerID{3, 2, 1},
		},
		"the class yields to the deadline": {candidates: []Candidate{newDeclined(2, 8.3e6), {ID: 1, IsOutsideClass: true}}, expected: []protocol.PeerID{1, 2}},
		"each preference outweighs all weaker ones": {
			candidates: []Candidate{
				{ID: 9, busyCount: 1, IsCollector: true},
				{ID: 8, FailureRank: 1},
				{ID: 7, IsSuspect: true},
				{ID: 6, IsPreviousHolder: true, IsInSameDomain: true, NeedsRelay: true},
				{ID: 5, IsPreviousHolder: true},
				{ID: 4, IsInSameDomain: true},
				{ID: 3, NeedsRelay: true},
				{ID: 2},
				{ID: 1, IsCollector: true, IsPreviousHolder: true},
			},
			expected: []protocol.PeerID{1, 2, 3, 4, 5, 6, 7, 8, 9},
		},
		"an earlier failure is retried first": {
			candidates: []Candidate{{ID: 3, FailureRank: 2}, {ID: 2, FailureRank: 1}, {ID: 1, IsOnlyHolder: true}}, expected: []protocol.PeerID{1, 2, 3},
		},
		"a peer that declined precedes only the last resorts": {
			candidates: []Candidate{{ID: 5, IsOnlyHolder: true}, {ID: 4, IsSuspect: true}, newDeclined(3, 6e6), newDeclined(2, 5e6), {ID: 1, IsInSameDomain: true}},
			progress:   Progress{OfferCount: limitedOfferCount - 1}, expected: []protocol.PeerID{1, 2, 3, 4, 5},
		},
		"after enough offers the least loaded peer goes first": {
			candidates: []Candidate{{ID: 3}, newDeclined(2, 6e6), newDeclined(1, 5e6)},
			progress:   Progress{OfferCount: limitedOfferCount}, expected: []protocol.PeerID{1, 2, 3},
		},
		"a long-running search takes the better of two": {
			candidates: []Candidate{{ID: 3}, newDeclined(2, 6e6), newDeclined(1, 5e6)},
			progress:   Progress{OfferCount: 2, IsLongRunning: true}, expected: []protocol.PeerID{1, 2, 3},
		},
		"a long-running search still compares": {
			candidates: []Candidate{newDeclined(2, 5e6), {ID: 1}}, progress: Progress{OfferCount: 1, IsLongRunning: true}, expected: []protocol.PeerID{1, 2},
		},
		"overfilling a peer is worth more offers": {
			candidates: []Candidate{newDeclined(2, 8.3e6), {ID: 1}}, progress: Progress{OfferCount: CandidateCount - 1}, expected: []protocol.PeerID{1, 2},
		},
		"even a last resort precedes a peer that would be late": {
			candidates: []Candidate{newDeclined(2, 10e6), {ID: 1, IsSuspect: true}},
			progress:   Progress{OfferCount: 50, MayExtend: true}, expected: []protocol.PeerID{1, 2},
		},
		"without time left a late peer will do": {
			candidates: []Candidate{{ID: 2}, newDeclined(1, 10e6)}, progress: Progress{OfferCount: 50}, expected: []protocol.PeerID{1, 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.progress.Scale = testScale
			original := slices.Clone(test.candidates)
			var actual []protocol.PeerID
			for _, candidate := range RankCandidates(test.candidates, test.progress) {
				actual = append(actual, candidate.ID)
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("the order is %v, expected %v", actual, test.expected)
			}
			if !slices.Equal(test.candidates, original) {
				t.Error("RankCandidates modified its argument")
			}
		})
	}
}

func TestChooseShareLimit(t *testing.T) {
	firstLimit := protocol.ShareLimit{ByteCount: 1, UploadDuration: 1}
	for name, test := range map[string]struct {
		ranked     []Candidate
		offerCount int
		expected   protocol.ShareLimit
	}{
		"first offer":                       {[]Candidate{{}}, 0, firstLimit},
		"many offers without a load report": {[]Candidate{{}}, limitedOfferCount, protocol.ShareLimit{}},
		"search for a faster peer":          {[]Candidate{{}, newDeclined(1, 10e6)}, 50, firstLimit},
		"half full peer":                    {[]Candidate{newDeclined(1, 3.6e6)}, 8, protocol.ShareLimit{UploadDuration: 52900 * time.Millisecond}},
		"full peer beside another":          {[]Candidate{newDeclined(1, 10e6), newDeclined(2, 11e6)}, 8, protocol.ShareLimit{ByteCount: 11.1e6}},
		"last full peer":                    {[]Candidate{newDeclined(1, 10e6)}, 8, protocol.ShareLimit{}},
	} {
		actual := Progress{Scale: testScale, OfferCount: test.offerCount}.chooseShareLimit(test.ranked, firstLimit)
		if actual.ByteCount != test.expected.ByteCount || (actual.UploadDuration-test.expected.UploadDuration).Abs() > time.Microsecond {
			t.Errorf("%s: the limit is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

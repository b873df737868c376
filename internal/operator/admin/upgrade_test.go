package admin

import (
	"errors"
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestUpgradeNeedsEnoughUpgradedPeers(t *testing.T) {
	ready := Peer{Address: "a.invalid:1", State: StateActive, IsDialable: true, FormatVersion: protocol.NewestFormat, availableByteCount: 16}
	changePeer := func(change func(*Peer)) Peer {
		changed := ready
		change(&changed)
		return changed
	}
	outdated := changePeer(func(peer *Peer) { peer.FormatVersion, peer.ByteCount = protocol.FormatBase, 50 })
	for name, testCase := range map[string]struct {
		others     []Peer // Beside four ready ones.
		isFeasible bool
	}{
		"nobody outdated":  {nil, true},
		"five ready":       {[]Peer{outdated, ready}, true},
		"four ready":       {[]Peer{outdated}, false},
		"outbound-only":    {[]Peer{outdated, changePeer(func(peer *Peer) { peer.IsDialable = false })}, false},
		"unreachable":      {[]Peer{outdated, changePeer(func(peer *Peer) { peer.State = StateUnreachable })}, false},
		"leaving":          {[]Peer{outdated, changePeer(func(peer *Peer) { peer.State = StateLeaving })}, false},
		"faulty":           {[]Peer{outdated, changePeer(func(peer *Peer) { peer.Reason = protocol.RefusalDamagedDisk })}, false},
		"too little space": {[]Peer{outdated, changePeer(func(peer *Peer) { peer.availableByteCount = 9 })}, false},
		"above two thirds": {[]Peer{outdated, changePeer(func(peer *Peer) { peer.ByteCount = 20 })}, false},
		"with parity":      {[]Peer{outdated, changePeer(func(peer *Peer) { peer.ParityByteCount = 20 })}, false},
		"outdated, left":   {[]Peer{changePeer(func(peer *Peer) { peer.FormatVersion, peer.State = protocol.FormatBase, StateLeft })}, true},
	} {
		survey := &Survey{witnessCount: 3, Peers: append(slices.Repeat([]Peer{ready}, 4), testCase.others...)}
		if err := survey.planUpgrade().CheckFeasibility(); testCase.isFeasible && err != nil || !testCase.isFeasible && !errors.Is(err, ErrTooFewUpgradedPeers) {
			t.Errorf("%s: the error is %v, expected feasibility to be %t", name, err, testCase.isFeasible)
		}
	}
}

func TestUpgradeNeedsTheHoldersOfAStripeWhereStoresAwaitParity(t *testing.T) {
	ready := Peer{Address: "a.invalid:1", State: StateActive, IsDialable: true, FormatVersion: protocol.NewestFormat, availableByteCount: 16}
	outdated := Peer{Address: "b.invalid:1", State: StateActive, FormatVersion: protocol.FormatVersioned}
	for _, testCase := range []struct {
		parity                    Parity
		readyCount, outdatedCount int
		isFeasible                bool
	}{{ParityOn, 7, 5, false}, {ParityOn, 8, 4, true}, {ParityOff, 7, 5, true}, {ParityOn, 7, 3, true}} {
		survey := &Survey{witnessCount: 5, Peers: slices.Concat(slices.Repeat([]Peer{ready}, testCase.readyCount), slices.Repeat([]Peer{outdated}, testCase.outdatedCount))}
		survey.Status.Parity = testCase.parity
		if err := survey.planUpgrade().CheckFeasibility(); (err == nil) != testCase.isFeasible {
			t.Errorf("%+v: the error is %v", testCase, err)
		}
	}
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// minOrderCopyCount is the number of peers on which a confirmed order is durable.
const minOrderCopyCount = 3

// orderMatcher reports whether the directory file of a peer has an order.
type orderMatcher func(saved *directory.Table, peer client.PeerID) bool

// recordOrder pauses the peers at once, so that a save after the confirmation does not count, and reads their files.
func (e *experiment) recordOrder(ctx context.Context, order confirmedOrder, peers []*testbed.Peer, hasOrder orderMatcher) error {
	err := sendSignal(peers, testbed.PauseSignal)
	for _, peer := range peers {
		// A signal is asynchronous, and a peer overwrites the file that it has replaced.
		err = errors.Join(err, testbed.WaitUntil(ctx, func() error {
			opened, err := datadir.Open(peer.DataDirectory)
			if err != nil {
				return err
			}
			saved, err := opened.ReadTable()
			if err == nil && hasOrder(saved, peer.ID) {
				order.SavedBy = append(order.SavedBy, peer.ID)
			}
			return err
		}))
	}
	appendTo(e.history, &e.history.Orders, order)
	return errors.Join(err, sendSignal(peers, testbed.ResumeSignal))
}

// issueOrder runs a command that must succeed, unless isUnconfirmedSetting explains its failure. No fault but a kill may be in progress.
func (e *experiment) issueOrder(ctx context.Context, hasOrder orderMatcher, arguments ...string) error {
	peers := e.listRunningPeers()
	if result := e.runCommand(ctx, nil, arguments...); result.exitCode != 0 {
		if arguments[0] != "settings" || !e.isUnconfirmedSetting(ctx, result) {
			return fmt.Errorf("custody %q: %w", arguments, result.getFailure())
		}
		e.printProgress("a setting is unconfirmed, because at least half of the witnesses of group 0 are killed")
	}
	return e.recordOrder(ctx, confirmedOrder{Command: arguments[0]}, peers, hasOrder)
}

// isUnconfirmedSetting reports whether result has the code "incomplete", and at most half of the unretired voters of group 0 are running.
// The setting must then still be durable on minOrderCopyCount peers.
func (e *experiment) isUnconfirmedSetting(ctx context.Context, result commandResult) bool {
	var report struct{ Error struct{ Code string } }
	if result.decodeReport(&report); result.exitCode != 4 || report.Error.Code != "incomplete" {
		return false
	}
	groups, err := queryRows[groupReport](ctx, e, "groups", "--reply-timeout", "2s")
	if err != nil {
		return false
	}
	var voterCount, killedCount int
	for _, id := range groups[0].Witnesses {
		if peer := e.archive.FindPeer(id); !e.isRetired(peer) {
			if voterCount++; !peer.IsRunning() {
				killedCount++
			}
		}
	}
	return killedCount > 0 && 2*killedCount >= voterCount
}

func (e *experiment) listRunningPeers() []*testbed.Peer {
	return slices.DeleteFunc(e.archive.GetPeers(), func(peer *testbed.Peer) bool { return !peer.IsRunning() })
}

func (e *experiment) setRotation(ctx context.Context, value string) error {
	return e.issueOrder(ctx, func(saved *directory.Table, _ client.PeerID) bool {
		return saved.Orders.GetSettings().RotationPaused == (value == "paused")
	}, "settings", "set", "rotation="+value)
}

// revokeUnusedID revokes an ID that no peer has, as for a lost invitation.
func (e *experiment) revokeUnusedID(ctx context.Context) error {
	const id client.PeerID = 1
	return e.issueOrder(ctx, func(saved *directory.Table, _ client.PeerID) bool { return saved.Orders.IsRevoked(id) }, "revoke", id.String(), "--force")
}

// raiseAlert records nothing if other faults make the command fail.
func (e *experiment) raiseAlert(ctx context.Context, peers []*testbed.Peer, listPath string) error {
	result := e.runCommand(ctx, nil, "alert", "--peers", listPath, "--reply-timeout", "1s")
	if result.exitCode != 0 && len(result.stdout) == 0 { // An alert that some peers have not confirmed has a report.
		return nil
	}
	var report struct {
		Peers       []client.PeerID
		Unconfirmed []client.PeerID `json:"unreachable_peers"`
	}
	if err := json.Unmarshal(result.stdout, &report); err != nil {
		return err
	}
	confirming := slices.DeleteFunc(report.Peers, func(id client.PeerID) bool { return slices.Contains(report.Unconfirmed, id) })
	isAlerted := func(table *directory.Table, id protocol.PeerID) bool { return table.Peers.IsAlerted(id) }
	return e.recordOrder(ctx, confirmedOrder{Command: "alert", ConfirmingPeers: confirming}, peers, isAlerted)
}

// checkOrders does not count the disks for an alert, because other faults may replace them meanwhile.
func checkOrders(history *record) []string {
	var violations violationList
	for index, order := range history.Orders {
		violations.addIf(order.Command != "alert" && len(order.SavedBy) < minOrderCopyCount,
			"order %d (%s) was on %d disks, expected at least %d", index, order.Command, len(order.SavedBy), minOrderCopyCount)
		for _, peer := range order.ConfirmingPeers {
			violations.addIf(!slices.Contains(order.SavedBy, peer), "peer %s confirmed order %d (%s), but its disk lacked it", peer, index, order.Command)
		}
	}
	return violations
}

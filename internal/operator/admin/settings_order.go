package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// Settings replace each other, so their orders need a sequence that no clock decides. The signer reads the orders of a majority of
// one set of peers, and has its own saved by such a majority. It has then seen every order that was confirmed before it began.
// Joiners can give both sides of a split such a majority, so it also needs one of the voters of settingsGroup, which change only by consensus.
// Both save an order without effect that reserves the serial, before any peer gets the setting. The next signer thus exceeds even an interrupted one.
// Without both it publishes a provisional order, which ranks just above the settings that it has seen.
const (
	maxSettingsPeerCount = 127
	settingsGroup        = 0
	// confirmedSerialStep bounds the consecutive provisional orders that a confirmed one outranks. Each of those adds 1 to the serial.
	confirmedSerialStep = 1000
	// provisionalOrderDelay bounds the time for which silent peers delay the effect of a setting.
	provisionalOrderDelay = 500 * time.Millisecond
)

// listSettingsPeers includes absent and expired peers, because each side of a split takes the other for absent.
func (a *Admin) listSettingsPeers() []protocol.PeerID {
	ids := a.listUnretiredPeers()
	return ids[:min(len(ids), maxSettingsPeerCount)]
}

// listSettingsVoters returns the sorted IDs of the unretired voters of settingsGroup.
func (a *Admin) listSettingsVoters() (ids []protocol.PeerID) {
	for _, member := range a.getGroupConfig(settingsGroup).Members {
		if !member.IsLearner && !a.isRetiredPeer(member.Peer) {
			ids = append(ids, member.Peer)
		}
	}
	return sortIDs(ids)
}

func (a *Admin) publishSettingsOrder(ctx context.Context, order protocol.Order) error {
	publish := func(order protocol.Order, serial uint64) (protocol.SignedOrder, error) {
		order.Serial = serial
		signed, err := a.signOrder(order)
		if err == nil {
			err = a.spreadOrder(ctx, order, signed)
		}
		return signed, err
	}
	publishProvisionally := sync.OnceValue(func() error {
		_, err := publish(order, a.getLastSettingsSerial()+1)
		return err
	})
	awaitPromptMajority := func(call func(context.Context, protocol.PeerID) bool) error {
		firstContext, cancel := context.WithTimeout(ctx, provisionalOrderDelay)
		defer cancel()
		if a.awaitSettingsMajority(firstContext, call) == nil {
			return nil
		}
		if err := publishProvisionally(); err != nil {
			return err
		}
		return a.awaitSettingsMajority(ctx, call)
	}
	var signed protocol.SignedOrder
	createPush := func(signed protocol.SignedOrder) func(context.Context, protocol.PeerID) bool {
		return func(ctx context.Context, peer protocol.PeerID) bool {
			return a.awaitConfirmation(ctx, peer, signed) == nil
		}
	}
	err := awaitPromptMajority(func(ctx context.Context, peer protocol.PeerID) bool {
		return len(a.synchronizeWithPeers(ctx, []protocol.PeerID{peer})) > 0
	})
	if err != nil {
		return err
	}
	serial := max(a.getNextOrderSerial(), readTable(a, func(table *directory.Table) uint64 { return table.Orders.GetNextOrderSerial(0) })+confirmedSerialStep)
	if signed, err = publish(protocol.Order{Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings}, serial); err != nil {
		return err
	}
	if err := awaitPromptMajority(createPush(signed)); err != nil {
		return err
	}
	if signed, err = publish(order, serial); err != nil {
		return err
	}
	return a.awaitSettingsMajority(ctx, createPush(signed))
}

// getLastSettingsSerial ignores the orders that only reserve a serial.
func (a *Admin) getLastSettingsSerial() (serial uint64) {
	for _, order := range readTable(a, func(table *directory.Table) []protocol.Order { return table.Orders.ListOrders(protocol.OrderSettings) }) {
		if order.ChangesSetting(^protocol.SettingSet(0)) {
			serial = max(serial, order.Serial)
		}
	}
	return serial
}

// awaitSettingsMajority repeats callSettingsPeers while its calls reveal other voters.
func (a *Admin) awaitSettingsMajority(ctx context.Context, call func(context.Context, protocol.PeerID) (hasSucceeded bool)) error {
	for {
		voters := a.listSettingsVoters()
		if err := a.callSettingsPeers(ctx, voters, call); slices.Equal(voters, a.listSettingsVoters()) {
			return err
		}
	}
}

// callSettingsPeers runs call for voters and listSettingsPeers at once, and returns as soon as it has succeeded for a majority of each.
func (a *Admin) callSettingsPeers(ctx context.Context, voters []protocol.PeerID, call func(context.Context, protocol.PeerID) (hasSucceeded bool)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := a.listSettingsPeers()
	asked := append(subtractIDs(peers, voters), voters...)
	results := make(chan protocol.PeerID, len(asked)) // Zero for a failed call.
	for _, peer := range asked {
		go func() {
			if a.getPeerRecord(peer).Address == "" || !call(ctx, peer) {
				peer = 0
			}
			results <- peer
		}()
	}
	var peerCount, voterCount int
	for range asked {
		peer := <-results
		peerCount, voterCount = peerCount+countIf(containsID(peers, peer)), voterCount+countIf(containsID(voters, peer))
		if 2*peerCount > len(peers) && (2*voterCount > len(voters) || len(voters) == 0) {
			return nil
		}
	}
	return fmt.Errorf("%w: only %d of %d asked peers and %d of %d witnesses of group %d answer, expected most of each. "+
		"The setting applies to the reachable peers, but one that the others have may replace it: "+
		"repeat the command when they are back, or after 'custody revoke' if they are gone for good",
		ErrUnchecked, peerCount, len(peers), voterCount, len(voters), settingsGroup)
}

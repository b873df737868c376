package directory

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestParitySettingsSurviveOrdersOfTheBaseFormat(t *testing.T) {
	table := NewTable(testArchive)
	for _, order := range []protocol.Order{
		{Serial: 4, Kind: protocol.OrderSettings, Epoch: time.Minute},
		{Serial: 3, Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingParity, IsParityOff: true},
		{Serial: 2, Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingParity | protocol.SettingRebuildDelay, RebuildDelay: time.Hour},
		{Serial: 1, Kind: protocol.OrderFormat, Format: protocol.FormatVersioned},
	} {
		testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, order)))
	}
	expected := Settings{Epoch: time.Minute, IsParityOff: true, HasParityFormat: true, RebuildDelay: time.Hour}
	view, _ := table.GetView(protocol.Caller{}, &protocol.GetView{})
	if actual := table.Orders.GetSettings(); actual != expected || GetViewSettings(view) != expected {
		t.Errorf("settings are %+v, and %+v in a view, expected %+v", actual, GetViewSettings(view), expected)
	}
}

func TestParityStartsWithItsFormatVersion(t *testing.T) {
	table := NewTable(testArchive)
	if table.Orders.GetSettings().UsesParity() {
		t.Error("an archive of the base format uses parity")
	}
	testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, protocol.Order{Kind: protocol.OrderFormat, Format: protocol.FormatVersioned})))
	if !table.Orders.GetSettings().UsesParity() {
		t.Error("an archive without a settings order uses no parity after its upgrade")
	}
}

func TestParityDelaysFollowTheEpoch(t *testing.T) {
	for _, test := range []struct {
		settings                  Settings
		parityEpoch, rebuildDelay time.Duration
	}{
		{Settings{Epoch: 10 * time.Minute}, time.Hour, 24 * time.Hour},
		{Settings{Epoch: time.Second}, 6 * time.Second, 144 * time.Second},
		{Settings{Epoch: 365 * 24 * time.Hour}, 6 * 365 * 24 * time.Hour, 24 * time.Hour},
		{Settings{Epoch: time.Hour, ParityEpoch: time.Minute, RebuildDelay: time.Second}, time.Hour, time.Second},
	} {
		if test.settings.GetParityEpoch() != test.parityEpoch || test.settings.GetRebuildDelay() != test.rebuildDelay {
			t.Errorf("%+v has the parity epoch %s and the rebuild delay %s, expected %s and %s",
				test.settings, test.settings.GetParityEpoch(), test.settings.GetRebuildDelay(), test.parityEpoch, test.rebuildDelay)
		}
	}
}

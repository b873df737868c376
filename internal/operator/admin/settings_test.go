package admin

import (
	"reflect"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestApplyAssignment(t *testing.T) {
	var settings Settings
	testassert.RequireNoError(t, settings.ApplyAssignment("Epoch = 1M30s"))
	testassert.RequireNoError(t, settings.ApplyAssignment("rotation=PAUSED"))
	if settings.GetEpoch() != 90*time.Second || settings.Rotation != RotationPaused {
		t.Errorf("settings are %+v, expected 90 s and paused", settings)
	}
	testassert.RequireErrorText(t, settings.ApplyAssignment("epoch=10"), `epoch is "10"`)
	testassert.RequireErrorText(t, settings.ApplyAssignment("epoch=0s"), "epoch is 0s")
	testassert.RequireErrorText(t, settings.ApplyAssignment("rotation=off"), `invalid setting "rotation=off"`)
}

func TestParityAssignmentsChangeOnlyTheirSettings(t *testing.T) {
	var settings Settings
	for _, assignment := range []string{"Parity = OFF", "parity_epoch=2h", "rebuild_after=default"} {
		testassert.RequireNoError(t, settings.ApplyAssignment(assignment))
	}
	expected := protocol.Order{
		Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, IsParityOff: true, ParityEpoch: 2 * time.Hour,
		AddedSettings: protocol.SettingParity | protocol.SettingParityEpoch | protocol.SettingRebuildDelay,
	}
	if actual := settings.createOrder(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the order is %+v, expected %+v", actual, expected)
	}
	testassert.RequireNoError(t, settings.validateChanges(2*time.Hour))
	testassert.RequireErrorText(t, settings.validateChanges(3*time.Hour), "parity_epoch is 2h0m0s, expected at least the epoch")
	testassert.RequireErrorText(t, settings.ApplyAssignment("parity=yes"), `parity is "yes"`)
	testassert.RequireErrorText(t, settings.ApplyAssignment("rebuild_after=0s"), "rebuild_after is 0s")
	testassert.RequireErrorText(t, settings.ApplyAssignment("parity_epoch=6"), `parity_epoch is "6"`)
}

func TestObjectIsOverdueOnlyWhileRotationIsOn(t *testing.T) {
	settings := Settings{Rotation: RotationOn}
	testassert.RequireNoError(t, settings.ApplyAssignment("epoch=10s"))
	if settings.isOverdue(70*time.Second) || !settings.isOverdue(71*time.Second) {
		t.Error("with an epoch of 10 s, the longest hold duration before a copy is overdue differs from 70 s")
	}
	settings.Rotation = RotationPaused
	if settings.isOverdue(time.Hour) {
		t.Error("an object is overdue during a pause")
	}
}

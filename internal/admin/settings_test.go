package admin

import (
	"testing"
	"time"
)

func TestApplyAssignment(t *testing.T) {
	var settings Settings
	requireNoError(t, settings.ApplyAssignment("Epoch = 1M30s"))
	requireNoError(t, settings.ApplyAssignment("rotation=PAUSED"))
	if settings.GetEpoch() != 90*time.Second || settings.Rotation != RotationPaused {
		t.Errorf("settings are %+v, expected 90 s and paused", settings)
	}
	requireErrorText(t, settings.ApplyAssignment("epoch=10"), `epoch is "10"`)
	requireErrorText(t, settings.ApplyAssignment("epoch=0s"), "epoch is 0s")
	requireErrorText(t, settings.ApplyAssignment("rotation=off"), `invalid setting "rotation=off"`)
}

func TestObjectIsOverdueOnlyWhileRotationIsOn(t *testing.T) {
	settings := Settings{Rotation: RotationOn}
	requireNoError(t, settings.ApplyAssignment("epoch=10s"))
	if settings.isOverdue(70*time.Second) || !settings.isOverdue(71*time.Second) {
		t.Error("with an epoch of 10 s, the longest tenure that is not overdue is not 70 s")
	}
	if settings.Rotation = RotationPaused; settings.isOverdue(time.Hour) {
		t.Error("an object is overdue during a pause")
	}
}

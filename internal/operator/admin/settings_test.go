package admin

import (
	"testing"
	"time"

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

func TestObjectIsOverdueOnlyWhileRotationIsOn(t *testing.T) {
	settings := Settings{Rotation: RotationOn}
	testassert.RequireNoError(t, settings.ApplyAssignment("epoch=10s"))
	if settings.isOverdue(70*time.Second) || !settings.isOverdue(71*time.Second) {
		t.Error("with an epoch of 10 s, the longest hold duration before a copy is overdue differs from 70 s")
	}
	if settings.Rotation = RotationPaused; settings.isOverdue(time.Hour) {
		t.Error("an object is overdue during a pause")
	}
}

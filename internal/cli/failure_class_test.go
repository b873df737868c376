package cli

import (
	"math"
	"testing"

	"custody/client"
	"custody/internal/protocol"
)

func TestEachLossOfOneDocumentIsARefusalWithANextStep(t *testing.T) {
	for code := range protocol.Code(math.MaxUint8) {
		if name, class := classifyError(protocol.NewError(code, "cause"), ""); client.IsLoss(code) && (class.exit != exitRefused || class.nextStep == "") {
			t.Errorf("%s is reported as %s with %+v, expected exit code %d and a next step", code, name, class, exitRefused)
		}
	}
}

package ledger

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRaiseToAnUnsupportedFormatDoesNotDecode(t *testing.T) {
	decodeRaise := func(version protocol.FormatVersion) error {
		entry := &protocol.LogEntry{Command: protocol.Operation{Message: &protocol.RaiseFormat{Version: version}}}
		return Decoder{}.CheckCommand(testassert.RequireValue(entry.MarshalMsg(nil)))
	}
	testassert.RequireNoError(t, decodeRaise(protocol.NewestFormat))
	testassert.RequireErrorText(t, decodeRaise(protocol.NewestFormat+1), "upgrade custody")
}

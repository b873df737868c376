package outcomes

import "custody/internal/protocol"

// FindKeyedDelete returns a reply to command if another request ID of its key has succeeded, and nil otherwise.
// Once the outcome of a failed request is discarded, another process would use that ID again, and delete a second time.
func (w *Window) FindKeyedDelete(command *protocol.Delete) (reply *protocol.Outcome) {
	if command.FirstRequest == (protocol.RequestID{}) {
		return nil
	}
	id, isLater := command.FirstRequest, false
	for range protocol.MaxDeleteSequenceLength {
		switch recorded := w.byRequest[id]; {
		case id == command.Token.Request:
			isLater = true
		case recorded == nil || len(recorded.Outcome.Codes) != 1:
		case recorded.Outcome.Codes[0] == protocol.CodeOK:
			return &protocol.Outcome{Codes: recorded.Outcome.Codes, IsRepeated: true}
		case recorded.Outcome.Codes[0] == protocol.CodeNotFound && isLater: // It is a success for a client that ignores absence.
			reply = &protocol.Outcome{Codes: recorded.Outcome.Codes, IsRepeated: true}
		}
		id = id.DeriveNext()
	}
	return reply
}

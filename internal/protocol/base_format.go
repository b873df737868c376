package protocol

import "github.com/tinylib/msgp/msgp"

// This file has what only peers of FormatBase need: they combine several purposes in one message, and check capability flags.
// It can be deleted once neither those peers nor their witness logs are supported.

// ErrBaseClient refuses a client of FormatBase, which reports a manifest or a document of a collection as corrupt, and advises deleting it.
var ErrBaseClient = NewError(CodeIneligible,
	"this release of custody cannot use collections or documents above 64 MiB, which the archive has: nothing is damaged, so upgrade custody on this machine")

// IsBaseClientRefusal reports whether err is a decoded ErrBaseClient.
func IsBaseClientRefusal(err error) bool { return err != nil && err.Error() == ErrBaseClient.Message }

// ReplyConverter translates the reply to a translated request. It passes an Error and nil on unchanged.
type ReplyConverter func(Message) Message

// ConvertRequestToBase returns the form of a request that a peer of FormatBase knows. convertReply is nil if that is request itself.
func ConvertRequestToBase(request Message) (converted Message, convertReply ReplyConverter) {
	switch body := getRequestBody(request).(type) {
	case *CheckTransfer:
		combined := &GetPlacementHints{ReceivedTransfer: body.Transfer, StoreSender: body.StoreSender, StoreLabels: body.StoreLabels}
		return replaceBodies(request, combined, func(hints *PlacementHints) Message { return &CheckedTransfer{History: hints.TransferHistory} })
	case *CheckUnlabelledBytes:
		combined := &CheckCopies{ChecksUnservedCopies: true, RequestsNotification: body.RequestsNotification, ChecksSpares: body.ChecksSpares}
		return replaceBodies(request, combined, func(s *CopyStatuses) Message {
			return &UnlabelledBytesStatus{
				MayHoldUnservedCopy: s.MayHoldUnservedCopy, IsNotificationDue: s.IsNotificationDue, RecordCount: s.RecordCount, OmitsCaller: s.OmitsCaller, ListsNoCopy: s.ListsNoCopy,
			}
		})
	}
	return request, nil
}

// ConvertRequestFromBase is the inverse of ConvertRequestToBase.
func ConvertRequestFromBase(request Message) (converted Message, convertReply ReplyConverter) {
	switch body := getRequestBody(request).(type) {
	case *GetPlacementHints:
		if body.ReceivedTransfer != 0 || len(body.StoreLabels) > 0 {
			separate := &CheckTransfer{Transfer: body.ReceivedTransfer, StoreSender: body.StoreSender, StoreLabels: body.StoreLabels}
			return replaceBodies(request, separate, func(checked *CheckedTransfer) Message { return &PlacementHints{TransferHistory: checked.History} })
		}
	case *CheckCopies:
		if body.ChecksUnservedCopies || body.RequestsNotification || body.ChecksSpares {
			separate := &CheckUnlabelledBytes{RequestsNotification: body.RequestsNotification, ChecksSpares: body.ChecksSpares}
			return replaceBodies(request, separate, func(s *UnlabelledBytesStatus) Message {
				return &CopyStatuses{
					MayHoldUnservedCopy: s.MayHoldUnservedCopy, IsNotificationDue: s.IsNotificationDue, RecordCount: s.RecordCount, OmitsCaller: s.OmitsCaller, ListsNoCopy: s.ListsNoCopy,
				}
			})
		}
	}
	return request, nil
}

// getRequestBody returns nil unless request is a GroupRequest.
func getRequestBody(request Message) Message {
	if container, isContainer := request.(*GroupRequest); isContainer {
		return container.Body.Message
	}
	return nil
}

// replaceBodies returns a copy of a GroupRequest with another body, and the function that applies convertBody to its GroupResponse.
func replaceBodies[Reply Message](request, body Message, convertBody func(Reply) Message) (Message, ReplyConverter) {
	converted := *request.(*GroupRequest)
	converted.Body.Message = body
	return &converted, func(reply Message) Message {
		if response, isResponse := reply.(*GroupResponse); isResponse {
			if result, isResult := response.Body.Message.(Reply); isResult {
				copied := *response
				copied.Body.Message = convertBody(result)
				return &copied
			}
		}
		return reply
	}
}

// ConvertCommandToBase returns the form of a command in the log of a group of FormatBase.
func ConvertCommandToBase(command Command) Command {
	if fork, isFork := command.(*DeclareFork); isFork {
		return &ConfirmWipes{ForeignTransfers: fork.ForeignTransfers, AssumesFork: fork.AssumesFork}
	}
	return command
}

// ConvertCommandFromBase is the inverse of ConvertCommandToBase. No release has proposed wipes and a fork in one command.
func ConvertCommandFromBase(command Message) Message {
	if combined, isCombined := command.(*ConfirmWipes); isCombined && (len(combined.ForeignTransfers) > 0 || combined.AssumesFork) {
		return &DeclareFork{ForeignTransfers: combined.ForeignTransfers, AssumesFork: combined.AssumesFork}
	}
	return command
}

// AlwaysTrue is a capability flag that peers of FormatBase still check. It is encoded as true, whatever its value.
type AlwaysTrue bool

// MarshalMsg implements msgp.Marshaler.
func (AlwaysTrue) MarshalMsg(buffer []byte) ([]byte, error) {
	return msgp.AppendBool(buffer, true), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (f *AlwaysTrue) UnmarshalMsg(buffer []byte) ([]byte, error) {
	value, rest, err := msgp.ReadBoolBytes(buffer)
	*f = AlwaysTrue(value)
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (AlwaysTrue) Msgsize() int { return msgp.BoolSize }

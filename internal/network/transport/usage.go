package transport

import (
	"context"

	"custody/internal/access/identity"
	"custody/internal/base/usage"
	"custody/internal/protocol"
)

// dialCauseKey is the context key of the kind of message for which a connection is dialled.
type dialCauseKey struct{}

var channelNames = map[identity.Channel]string{
	identity.ChannelProbe: "probe", identity.ChannelControl: "control", identity.ChannelData: "data", identity.ChannelReversed: "reversed",
}

func countMessage(message protocol.Message, frameSize int) {
	kind := protocol.GetOperationName(message)
	usage.AddCount(usage.SentMessages, kind, 1)
	usage.AddCount(usage.SentMessageBytes, kind, frameSize)
}

func addDialCause(ctx context.Context, firstMessage protocol.Message) context.Context {
	return context.WithValue(ctx, dialCauseKey{}, protocol.GetOperationName(firstMessage))
}

func countDial(ctx context.Context, channel identity.Channel, err error) {
	cause, hasCause := ctx.Value(dialCauseKey{}).(string)
	if !hasCause {
		cause = channelNames[channel]
	}
	if err == nil {
		usage.AddCount(usage.Handshakes, cause, 1)
	} else {
		usage.AddCount(usage.FailedDials, cause, 1)
	}
}

package simulator

import (
	"fmt"
	"io"
	"log/slog"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// enableTrace logs faults, commits, messages and the peers' own logs to output, with simulated times.
func enableTrace(world *simnet.World, output io.Writer) {
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", world.GetNow().Seconds()))
		}
		return attribute
	}
	world.Logger = slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

func describeMessage(message protocol.Message) string {
	switch message := message.(type) {
	case *protocol.GroupRequest:
		return fmt.Sprintf("group %d request %s", message.Group, describeMessage(message.Body.Message))
	case *protocol.GroupResponse:
		return fmt.Sprintf("group %d response at %d %s", message.Route.Group, message.Applied, describeMessage(message.Body.Message))
	case *protocol.RaftBatch:
		if len(message.Packets) == 0 {
			return fmt.Sprintf("idle heartbeats %+v", message)
		}
		var descriptions []string
		for _, packet := range message.Packets {
			descriptions = append(descriptions, fmt.Sprintf("group %d raft %s", packet.Group,
				raft.DescribeMessage(decodeRaftMessage(packet), func([]byte) string { return "" })))
		}
		return strings.Join(descriptions, "; ")
	default:
		return fmt.Sprintf("%s %.400s", protocol.GetMessageName(message), fmt.Sprintf("%+v", message))
	}
}

func decodeRaftMessage(packet protocol.RaftPacket) *raftpb.Message {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(packet.Message, message); err != nil {
		panic(fmt.Sprintf("Raft packet of group %d does not decode: %v", packet.Group, err))
	}
	return message
}

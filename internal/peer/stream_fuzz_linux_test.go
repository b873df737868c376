package peer_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/peer"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
)

// exchangeTimeout exceeds every timeout of a handler.
const exchangeTimeout = 2 * time.Minute

// startArchive runs the peers of one group in this process, so that the fuzzer sees their coverage.
func startArchive(t testing.TB) (layout admin.Layout, peers []*peer.Peer) {
	layout, spec := admin.Layout(t.TempDir()), admin.ArchiveSpec{GroupCount: 1, WitnessCount: 3, Epoch: 24 * time.Hour}
	subnet := fmt.Sprintf("127.%d.%d", 128+rand.IntN(127), rand.IntN(256))
	for index := range 5 {
		spec.BootstrapMembers = append(spec.BootstrapMembers, roster.BootstrapMember{Address: fmt.Sprintf("%s.%d:24999", subnet, index+1)})
	}
	for index := range testassert.RequireValue(admin.CreateArchive(t.Context(), layout, spec)) {
		directory := testassert.RequireValue(datadir.Open(layout.GetPeerDirectory(index)))
		settings := testassert.RequireValue(directory.ReadConfig())
		started := testassert.RequireValue(peer.Start(peer.Config{Directory: directory, Settings: settings, Logger: slog.New(slog.DiscardHandler)}))
		ctx, result := t.Context(), make(chan error, 1)
		go func() { result <- started.Run(ctx) }()
		t.Cleanup(func() { testassert.RequireNoError(t, <-result) })
		peers = append(peers, started)
	}
	return layout, peers
}

func prependLength(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

// sendInput returns an error unless the peer closes the data connection once its input has ended.
func sendInput(sender *identity.Identity, target protocol.PeerRecord, input []byte) error {
	tcp, err := net.Dial("tcp", target.Address)
	if err != nil {
		return err
	}
	connection := sender.NewClient(tcp, identity.Target{Peer: target.ID, Channel: identity.ChannelData})
	defer connection.Close()
	if err := errors.Join(connection.SetDeadline(time.Now().Add(exchangeTimeout)), connection.Handshake()); err != nil {
		return err
	}
	// The peer may close first.
	_, _ = connection.Write(input)
	_ = connection.CloseWrite()
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// FuzzStreamHandlers sends a request and the bytes that follow it to the holder of a document, as a writer or as a peer.
// The ID of that document differs in each run, so it replaces objectPlaceholder in the input.
func FuzzStreamHandlers(f *testing.F) {
	const name, contents = "bucket/document", "the contents"
	objectPlaceholder := protocol.ObjectID([]byte("the object's ID."))
	label := protocol.Label{Object: objectPlaceholder, Transfer: 99, Version: 99, Size: 5, Digest: sha256.Sum256([]byte("other"))}
	for _, request := range []protocol.Message{
		&protocol.ReadRequest{Object: objectPlaceholder, Offset: 1, Length: -1},
		&protocol.ReadBatchRequest{Objects: []protocol.ObjectID{objectPlaceholder, {}}, Length: 100},
		&protocol.StreamHeader{Transfer: 99, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}},
		&protocol.StreamHeader{Transfer: 99, Purpose: protocol.PurposeRotation, Labels: []protocol.Label{label}},
		&protocol.StreamHeader{PaddingSize: 5},
		&protocol.Offer{Purpose: protocol.PurposeRotation, ObjectCount: 1, ByteCount: 5},
		&protocol.AttachRelay{}, &protocol.OfferRelayLeg{}, &protocol.Splice{Target: 1}, &protocol.Introduce{Target: 1},
	} {
		for _, isPeer := range []bool{false, true} {
			f.Add(isPeer, protocol.Encode(protocol.Payload{Message: request}), prependLength([]byte("other")))
		}
	}
	layout, peers := startArchive(f)
	archive := testassert.RequireValue(client.Open(f.Context(), layout.GetClientProfilePath(), client.Options{Timeout: exchangeTimeout}))
	defer archive.Close()
	testassert.RequireValue(archive.Put(f.Context(), name, bytes.NewReader([]byte(contents)), client.PutOptions{}))
	record := testassert.RequireValue(archive.Stat(f.Context(), name))
	holderIndex := slices.IndexFunc(peers, func(candidate *peer.Peer) bool { return candidate.GetID() == record.Holder })
	senders := map[bool]*identity.Identity{
		false: testassert.RequireValue(testassert.RequireValue(profile.Load(layout.GetClientProfilePath())).LoadIdentity()),
		true:  testassert.RequireValue(datadir.Open(layout.GetPeerDirectory((holderIndex + 1) % len(peers)))).Identity,
	}
	f.Fuzz(func(t *testing.T, isPeer bool, request, following []byte) {
		input := bytes.ReplaceAll(append(prependLength(request), following...), objectPlaceholder[:], record.ObjectID[:])
		testassert.RequireNoError(t, sendInput(senders[isPeer], peers[holderIndex].GetRecord(), input))
		reader := testassert.RequireValue(archive.Get(context.Background(), name, client.GetOptions{}))
		defer reader.Close()
		if actual, err := io.ReadAll(reader); err != nil || string(actual) != contents {
			t.Fatalf("the document is %q with error %v, expected %q", actual, err, contents)
		}
	})
}

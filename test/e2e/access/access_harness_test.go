package access

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// requestPath is one of the ways in which a request reaches a handler.
type requestPath string

const (
	controlPath requestPath = "control"
	groupPath   requestPath = "group" // Inside a GroupRequest, on a control connection.
	dataPath    requestPath = "data"
)

var requestPaths = []requestPath{controlPath, groupPath, dataPath}

// accessCluster is an archive of one group, whose rotation is paused.
type accessCluster struct {
	*testcluster.Cluster
	t                       *testing.T
	witnesses, nonWitnesses []*testcluster.Peer
}

func startAccessCluster(t *testing.T) *accessCluster {
	c := &accessCluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, Epoch: time.Hour})}
	c.witnesses = c.GetWitnesses(0)
	c.nonWitnesses = slices.DeleteFunc(c.GetPeers(), func(peer *testcluster.Peer) bool { return slices.Contains(c.witnesses, peer) })
	return c
}

func (c *accessCluster) loadPeerCaller(peer *testcluster.Peer) *rawCaller {
	directory, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(c.t, err)
	return newRawCaller(c.t, directory.Identity)
}

func (c *accessCluster) loadAdministratorProfile() *profile.Profile {
	loaded, err := profile.Load(c.GetAdminProfilePath())
	testassert.RequireNoError(c.t, err)
	return loaded
}

func (c *accessCluster) loadProfileCaller(path string) *rawCaller {
	loaded, err := profile.Load(path)
	testassert.RequireNoError(c.t, err)
	subject, err := loaded.LoadIdentity()
	testassert.RequireNoError(c.t, err)
	return newRawCaller(c.t, subject)
}

func (c *accessCluster) inviteClient(role protocol.Role, lifetime time.Duration) *rawCaller {
	issuer, err := admin.LoadIssuer(c.loadAdministratorProfile(), c.GetAuthorityPath())
	testassert.RequireNoError(c.t, err)
	issuer.Lifetime = lifetime
	path := filepath.Join(c.t.TempDir(), "profile.toml")
	_, err = issuer.InviteClient(path, role)
	testassert.RequireNoError(c.t, err)
	return c.loadProfileCaller(path)
}

// rawCaller writes frames itself, so that no check of the client library comes before those of the peer.
type rawCaller struct {
	*identity.Identity
	t           *testing.T
	connections map[*testcluster.Peer]*tls.Conn // Control connections.
	lastCall    uint64
}

func newRawCaller(t *testing.T, subject *identity.Identity) *rawCaller {
	return &rawCaller{Identity: subject, t: t, connections: map[*testcluster.Peer]*tls.Conn{}}
}

func (r *rawCaller) dialPeer(peer *testcluster.Peer, channel identity.Channel) *tls.Conn {
	tcp, err := net.Dial("tcp", peer.Host.Listen.String())
	testassert.RequireNoError(r.t, err)
	r.t.Cleanup(func() { tcp.Close() })
	return r.NewClient(tcp, identity.Target{Peer: peer.ID, Channel: channel})
}

func writeFrame(connection *tls.Conn, body []byte) error {
	_, err := connection.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readFrame(connection *tls.Conn, value protocol.Message) error {
	var length uint32
	if err := errors.Join(connection.SetDeadline(time.Now().Add(testcluster.Timeout)), binary.Read(connection, binary.BigEndian, &length)); err != nil {
		return err
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(connection, body); err != nil {
		return err
	}
	return protocol.Decode(body, value)
}

// sendRequest returns the peer's reply, which may be an Error. err is a failure of the connection.
func (r *rawCaller) sendRequest(peer *testcluster.Peer, path requestPath, request protocol.Message) (reply protocol.Message, err error) {
	switch path {
	case dataPath:
		connection := r.dialPeer(peer, identity.ChannelData)
		defer connection.Close()
		var payload protocol.Payload
		// After a failed write the read reports the cause.
		_ = writeFrame(connection, protocol.Encode(protocol.Payload{Message: request}))
		err = readFrame(connection, &payload)
		return payload.Message, err
	case groupPath:
		testcluster.WaitUntil(r.t, "the group has a leader", func(context.Context) error {
			reply, err = r.callPeer(peer, &protocol.GroupRequest{Body: protocol.Operation{Message: request}})
			if code := getReplyCode(reply); code == protocol.CodeNoMajority || code == protocol.CodeNotWitness {
				return reply.(error)
			}
			return nil
		})
		return reply, err
	default:
		return r.callPeer(peer, request)
	}
}

// callPeer returns the body of a GroupResponse. A peer answers a notification
// only to deny it, so a Ping follows it, whose reply shows that no denial is coming.
func (r *rawCaller) callPeer(peer *testcluster.Peer, request protocol.Message) (protocol.Message, error) {
	if r.connections[peer] == nil {
		r.connections[peer] = r.dialPeer(peer, identity.ChannelControl)
	}
	requests, firstCall := []protocol.Message{request}, r.lastCall+1
	if accessRules[protocol.GetMessageName(request)].isNotification {
		requests = append(requests, &protocol.Ping{})
	}
	for _, message := range requests {
		r.lastCall++
		// After a failed write the read reports the cause.
		_ = writeFrame(r.connections[peer], protocol.Encode(&protocol.Envelope{Call: r.lastCall, Body: protocol.Payload{Message: message}}))
	}
	var envelope protocol.Envelope
	for envelope.Call < firstCall {
		if err := readFrame(r.connections[peer], &envelope); err != nil {
			delete(r.connections, peer)
			return nil, err
		}
	}
	if response, isResponse := envelope.Body.Message.(*protocol.GroupResponse); isResponse {
		return response.Body.Message, nil
	}
	return envelope.Body.Message, nil
}

// getReply ends the test if the connection fails.
func (r *rawCaller) getReply(peer *testcluster.Peer, path requestPath, request protocol.Message) protocol.Message {
	r.t.Helper()
	reply, err := r.sendRequest(peer, path, request)
	if err != nil {
		r.t.Fatalf("%s %s on the %s path of peer %d: %v", r.Role, protocol.GetMessageName(request), path, peer.Index, err)
	}
	return reply
}

func (r *rawCaller) expectCode(peer *testcluster.Peer, path requestPath, request protocol.Message, expected protocol.Code) {
	r.t.Helper()
	if reply := r.getReply(peer, path, request); getReplyCode(reply) != expected {
		r.t.Errorf("%s %s on the %s path: reply is %+v, expected code %s", r.Role, protocol.GetMessageName(request), path, reply, expected)
	}
}

func getReplyCode(reply protocol.Message) protocol.Code {
	if failure, isError := reply.(*protocol.Error); isError {
		return failure.Code
	}
	return protocol.CodeOK
}

// listEncodableMessages returns an empty message of each registered type. A container has a Ping as its body.
func listEncodableMessages() []protocol.Message {
	messages := protocol.CreateEmptyMessages()
	for _, message := range messages {
		switch container := message.(type) {
		case *protocol.GroupRequest:
			container.Body.Message = &protocol.Ping{}
		case *protocol.GroupResponse:
			container.Body.Message = &protocol.Ping{}
		}
	}
	return messages
}

// listPaths omits the group path for a container, because a nested one is malformed and closes the connection.
func listPaths(message protocol.Message) []requestPath {
	switch message.(type) {
	case *protocol.GroupRequest, *protocol.GroupResponse:
		return []requestPath{controlPath, dataPath}
	default:
		return requestPaths
	}
}

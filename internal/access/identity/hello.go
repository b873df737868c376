package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"custody/internal/protocol"
)

// A TLS 1.3 server sends its certificate before it has seen the client's. A peer therefore answers only a ClientHello
// whose server name is a token that proves knowledge of the authority's public key and of that peer's ID.
//
// crypto/tls on both sides sees the plain token: proofSize zero bytes, the wire version, the Channel and a ReadAnnouncement.
// On the wire the token is XORed with an HMAC of the peer's ID and the rest of the ClientHello. That includes the key share,
// so a copied token is invalid in any other ClientHello, and whoever replays a whole one cannot decrypt the answer.
// The TLS transcript authenticates its fields.
const (
	proofSize          = 16
	announcementOffset = proofSize + 2
	tokenSize          = announcementOffset + len(protocol.ReadAnnouncement{})

	// A discovery token addresses any peer. It is an expiry in Unix seconds and the authority's signature. Its plain form is zero.
	discoveryExpirySize = 8
	discoveryTokenSize  = discoveryExpirySize + ed25519.SignatureSize
	// discoveryLifetime allows for a wrong time zone, and bounds the period in which a replay tells peers from other hosts.
	discoveryLifetime = 24 * time.Hour

	recordHeaderSize    = 5
	handshakeRecordType = 22
	encryptedRecordType = 23
	maxHelloSize        = 4 << 10
)

var tokenEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Channel is the purpose of a connection. The numeric values are part of the wire format.
type Channel uint8

// The channels.
const (
	ChannelProbe    Channel = iota // Ends after the handshake.
	ChannelControl                 // Carries envelopes.
	ChannelData                    // Carries one stream at a time.
	ChannelReversed                // The acceptor asked for the connection, and chooses one of the other channels.
)

// Target is what a ClientHello asks for.
type Target struct {
	Peer    protocol.PeerID
	Channel Channel
	// AcceptsRestricted lets the handshake succeed although the peer's certificate has expired or is revoked.
	AcceptsRestricted bool
	Announcement      protocol.ReadAnnouncement
	WireVersion       uint8 // The one that the caller announces. Zero means protocol.WireVersion.
}

// Hello is a ClientHello with a valid token.
type Hello struct {
	WireVersion  uint8
	Channel      Channel
	Announcement protocol.ReadAnnouncement
	record       []byte // With the plain token.
}

// The errors of ReadHello for a caller that must get nothing but RejectHello.
var (
	ErrInvalidToken = errors.New("the caller sent no ClientHello that addresses this peer of this archive")
	ErrWireVersion1 = errors.New("the caller uses wire version 1")
)

// helloRecord is the TLS record of a ClientHello, split at the server name. The parts alias the record.
type helloRecord struct{ prefix, serverName, suffix []byte }

// splitHello follows RFC 8446, section 4.1.2, and RFC 6066, section 3.
func splitHello(record []byte) (parts helloRecord, isValid bool) {
	const fixedSize, serverNameExtension, nameListHeaderSize = recordHeaderSize + 4 + 2 + 32, 0, 5
	var field cryptobyte.String
	input := cryptobyte.String(record)
	if !input.Skip(fixedSize) || !input.ReadUint8LengthPrefixed(&field) || !input.ReadUint16LengthPrefixed(&field) ||
		!input.ReadUint8LengthPrefixed(&field) || !input.Skip(2) {
		return parts, false
	}
	for extension := uint16(0); input.ReadUint16(&extension) && input.ReadUint16LengthPrefixed(&field); {
		if extension == serverNameExtension && field.Skip(nameListHeaderSize) {
			return helloRecord{prefix: record[:len(record)-len(input)-len(field)], serverName: field, suffix: input}, true
		}
	}
	return parts, false
}

// maskToken converts a token of tokenSize bytes from its plain form to its wire form, and back.
func (i *Identity) maskToken(token []byte, peer protocol.PeerID, hello helloRecord) {
	mac := hmac.New(sha256.New, i.authority.RawSubjectPublicKeyInfo)
	mac.Write(binary.BigEndian.AppendUint64([]byte("custody hello\x00"), uint64(peer)))
	mac.Write(hello.prefix)
	mac.Write(hello.suffix)
	subtle.XORBytes(token, token, mac.Sum(nil))
}

// anyPeer is the target of a caller that knows an address, but not which peer it has today.
const anyPeer protocol.PeerID = 0

// BecomeStableContact makes ReadHello accept a probe for anyPeer. Whoever has had credentials can then find this peer by scanning addresses.
func (i *Identity) BecomeStableContact() { i.isStableContact.Store(true) }

// unmaskToken converts a token to its plain form if it addresses this peer.
func (i *Identity) unmaskToken(token []byte, hello helloRecord) (isValid bool) {
	hasProof := func() bool { return hmac.Equal(token[:proofSize], make([]byte, proofSize)) }
	masked := [tokenSize]byte(token)
	i.maskToken(token, i.ID, hello)
	if hasProof() || !i.isStableContact.Load() {
		return hasProof()
	}
	copy(token, masked[:])
	i.maskToken(token, anyPeer, hello)
	return hasProof() && Channel(token[proofSize+1]) == ChannelProbe
}

func getDiscoveryMessage(token []byte, hello helloRecord) []byte {
	return slices.Concat([]byte("custody discovery\x00"), token[:discoveryExpirySize], hello.prefix, hello.suffix)
}

func (a *Authority) fillDiscoveryToken(token []byte, hello helloRecord) {
	binary.BigEndian.PutUint64(token, uint64(time.Now().Add(discoveryLifetime).Unix()))
	copy(token[discoveryExpirySize:], ed25519.Sign(a.key, getDiscoveryMessage(token, hello)))
}

func (i *Identity) isDiscoveryToken(token []byte, hello helloRecord) bool {
	key, isEd25519 := i.authority.PublicKey.(ed25519.PublicKey)
	return isEd25519 && len(token) == discoveryTokenSize && int64(binary.BigEndian.Uint64(token)) >= time.Now().Unix() &&
		ed25519.Verify(key, getDiscoveryMessage(token, hello), token[discoveryExpirySize:])
}

// ReadHello reads the first TLS record of a connection and checks its token, without a key exchange.
// The error is ErrInvalidToken, ErrWireVersion1 or that of input.
func (i *Identity) ReadHello(input io.Reader) (Hello, error) {
	record, err := readHandshakeRecord(input)
	if err != nil {
		return Hello{}, err
	}
	parts, isValid := splitHello(record)
	if !isValid && (bytes.Contains(record, []byte("custody-control/1")) || bytes.Contains(record, []byte("custody-data/1"))) {
		return Hello{}, ErrWireVersion1
	}
	token, err := tokenEncoding.AppendDecode(nil, parts.serverName)
	hello := Hello{WireVersion: protocol.WireVersion, Channel: ChannelProbe, record: record}
	switch {
	case err != nil:
		return Hello{}, ErrInvalidToken
	case len(token) == tokenSize:
		if !i.unmaskToken(token, parts) {
			return Hello{}, ErrInvalidToken
		}
		hello.WireVersion, hello.Channel = token[proofSize], Channel(token[proofSize+1])
		hello.Announcement = protocol.ReadAnnouncement(token[announcementOffset:])
	case i.isDiscoveryToken(token, parts):
		clear(token)
	default:
		return Hello{}, ErrInvalidToken
	}
	tokenEncoding.Encode(parts.serverName, token)
	return hello, nil
}

func getRecordLength(header []byte) int {
	return int(binary.BigEndian.Uint16(header[recordHeaderSize-2:]))
}

func readHandshakeRecord(input io.Reader) ([]byte, error) {
	record := make([]byte, recordHeaderSize)
	if _, err := io.ReadFull(input, record); err != nil {
		return nil, err
	}
	length := getRecordLength(record)
	if record[0] != handshakeRecordType || length > maxHelloSize {
		return nil, ErrInvalidToken
	}
	record = append(record, make([]byte, length)...)
	_, err := io.ReadFull(input, record[recordHeaderSize:])
	return record, err
}

// RejectHello sends the fatal TLS alert protocol_version. Every rejected caller gets the same bytes, so
// they do not show what was wrong. A release with wire version 1 prints "protocol version not supported".
func RejectHello(output io.Writer) error {
	_, err := output.Write([]byte{21, 3, 3, 0, 2, 2, 70})
	return err
}

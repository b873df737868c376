package transport

import (
	"errors"
	"fmt"
	"io"

	"custody/internal/protocol"
)

var errClosed = protocol.NewError(protocol.CodeUnreachable, "the connection was closed locally")

// newRevokedError describes a revoked remote side. It has CodeUnreachable because the local caller is not at fault:
// a group whose witnesses are revoked has no majority, and an object on a revoked holder is stranded.
func newRevokedError(id protocol.PeerID) error {
	return protocol.NewError(protocol.CodeUnreachable, "the certificate of %s is revoked", id)
}

// classifyError returns an error with a protocol code for the failure of a connection.
func (e *Endpoint) classifyError(err error) error {
	if protocol.GetCode(err) != protocol.CodeInternal {
		return err
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return protocol.NewError(protocol.CodeUnreachable, "the remote side closed the connection")
	}
	return fmt.Errorf("%w: %w", protocol.NewError(protocol.CodeUnreachable, "connection failed"), err)
}

func wrapPeerError(peer protocol.PeerID, err error) error {
	return fmt.Errorf("peer %s: %w", peer, err)
}

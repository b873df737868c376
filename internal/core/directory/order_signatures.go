package directory

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"

	"custody/internal/protocol"
)

// signaturePrefix keeps a signature made for another purpose from passing as an order.
const signaturePrefix = "custody order v1\x00"

// Signer signs orders with one of the keys that protocol.SignerKind lists.
type Signer struct {
	Kind protocol.SignerKind
	Key  ed25519.PrivateKey
	// Administrator and Certificate, in DER, are set only for protocol.SignerAdministrator.
	Administrator protocol.PeerID
	Certificate   []byte
}

// SignOrder encodes and signs an order.
func (s Signer) SignOrder(order protocol.Order) protocol.SignedOrder {
	order.Signer, order.Administrator = s.Kind, s.Administrator
	if order.Kind == protocol.OrderRevoke {
		order.Peers, order.PackedPeers = nil, packIDs(order.Peers)
	}
	body := slices.Clone(protocol.Encode(&order))
	return protocol.SignedOrder{Body: body, Signature: ed25519.Sign(s.Key, append([]byte(signaturePrefix), body...)), Certificate: s.Certificate}
}

// SignOrder encodes an order and signs it with the archive's order key.
func SignOrder(key ed25519.PrivateKey, order protocol.Order) protocol.SignedOrder {
	return Signer{Kind: protocol.SignerOrderKey, Key: key}.SignOrder(order)
}

// verifyOrder returns the order of a valid signature, with all of its IDs in Peers.
func (a Archive) verifyOrder(signed protocol.SignedOrder) (protocol.Order, error) {
	if len(signed.Body) > MaxOrderSize {
		return protocol.Order{}, protocol.NewError(protocol.CodeInvalid, "order has %d bytes, the limit is %d: split it", len(signed.Body), MaxOrderSize)
	}
	order, err := decodeOrder(signed)
	if err != nil {
		return order, err
	}
	if !isValidSignature(a.getSignerKey(&order, signed.Certificate), append([]byte(signaturePrefix), signed.Body...), signed.Signature) {
		return order, protocol.NewError(protocol.CodeDenied, "order is not signed by an administrator of this archive")
	}
	if order.ChangesSetting(protocol.SettingEpoch) && order.Epoch <= 0 {
		return order, protocol.NewError(protocol.CodeInvalid, "settings order has epoch %s, expected a positive duration", order.Epoch)
	}
	return order, nil
}

func decodeOrder(signed protocol.SignedOrder) (order protocol.Order, err error) {
	err = protocol.Decode(signed.Body, &order)
	for index := range packedIDs(order.PackedPeers).countIDs() {
		order.Peers = append(order.Peers, packedIDs(order.PackedPeers).getID(index))
	}
	return order, err
}

// getSignerKey returns the key of the signer that an order names, or nil. It ignores the expiry
// of the certificate, because an order stays in force and reaches new peers for ever.
func (a Archive) getSignerKey(order *protocol.Order, encodedCertificate []byte) ed25519.PublicKey {
	switch {
	case order.Signer == protocol.SignerOrderKey && len(encodedCertificate) == 0:
		return a.OrderKey
	case order.Signer == protocol.SignerAuthority && len(encodedCertificate) == 0:
		return a.AuthorityKey
	case order.Signer != protocol.SignerAdministrator:
		return nil
	}
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil || !isValidSignature(a.AuthorityKey, certificate.RawTBSCertificate, certificate.Signature) ||
		certificate.Subject.CommonName != order.Administrator.String() ||
		!slices.Equal(certificate.Subject.OrganizationalUnit, []string{protocol.RoleAdministrator.String()}) {
		return nil
	}
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	return key
}

func isValidSignature(key ed25519.PublicKey, message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, signature)
}

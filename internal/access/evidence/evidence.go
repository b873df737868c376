// Package evidence signs and checks a depositor's statement that it has stored certain contents under a name.
//
// Up to MaxBatchCount statements are the leaves of a Merkle tree, hashed as in RFC 6962. The key of the depositor's
// certificate signs depositPrefix, the SHA-256 of the authority's public key, and the root, with Ed25519.
package evidence

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

const (
	depositPrefix = "custody v1 deposit\x00"
	// MaxBatchCount trades the 34 µs of a signature against 32 bytes in each object for each doubling. See journal/evidence.md.
	MaxBatchCount = 1 << maxPathLength
	maxPathLength = 4
)

// Digest is a SHA-256. Its text is hexadecimal.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(d) {
		return fmt.Errorf("digest is %.80q, expected %d hexadecimal digits", text, 2*len(d))
	}
	*d = Digest(decoded)
	return nil
}

// Statement is what a depositor signs about one version.
type Statement struct {
	Name        string
	Size        int64
	SHA256      Digest
	DepositedAt time.Time // By the depositor's clock, with a precision of 1 ms.
}

func (s *Statement) hashLeaf() Digest {
	encoded := append(append(make([]byte, 0, 256), 0), s.SHA256[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(s.Size))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(s.DepositedAt.UnixMilli()))
	return sha256.Sum256(append(encoded, s.Name...))
}

func hashNode(left, right Digest) Digest {
	return sha256.Sum256(append(append(append(make([]byte, 0, 1+2*sha256.Size), 1), left[:]...), right[:]...))
}

// Proof leads from a Statement to the authority.
type Proof struct {
	Certificate []byte // DER.
	Signature   []byte
	Path        []Digest // The siblings from the leaf up to the root.
	LeftMask    uint8    // Bit N is set if Path[N] is the left one.
}

// Evidence is a Statement with its Proof.
type Evidence struct {
	Statement
	Proof
}

// buildTree returns the root of a batch that is not empty, and extends the path of each element up to it.
func buildTree(batch []*Evidence) Digest {
	if len(batch) == 1 {
		return batch[0].hashLeaf()
	}
	split := 1
	for 2*split < len(batch) {
		split *= 2
	}
	left, right := buildTree(batch[:split]), buildTree(batch[split:])
	for _, element := range batch[:split] {
		element.Path = append(element.Path, right)
	}
	for _, element := range batch[split:] {
		element.LeftMask |= 1 << len(element.Path)
		element.Path = append(element.Path, left)
	}
	return hashNode(left, right)
}

func (e *Evidence) computeRoot() Digest {
	node := e.hashLeaf()
	for level, sibling := range e.Path {
		if e.LeftMask>>level&1 == 1 {
			node = hashNode(sibling, node)
		} else {
			node = hashNode(node, sibling)
		}
	}
	return node
}

// Signer has the key of a credential. identity.Identity implements it.
type Signer interface {
	SignMessage(message []byte) (certificate, signature []byte)
}

// Archive signs, encodes and checks the evidence of one archive. It is safe for concurrent use.
type Archive struct {
	identity.TrustAnchor
	keyDigest                Digest
	subjects                 resultCache[certifiedKey] // By certificate.
	compressed, decompressed resultCache[[]byte]
}

type certifiedKey struct {
	subject protocol.Caller
	key     ed25519.PublicKey
}

// NewArchive returns the Archive of an authority.
func NewArchive(anchor identity.TrustAnchor) *Archive {
	return &Archive{TrustAnchor: anchor, keyDigest: anchor.GetKeyDigest()}
}

// SignDigest signs digest for this archive. prefix names the purpose, and ends in a zero byte.
func (a *Archive) SignDigest(signer Signer, prefix string, digest Digest) (certificate, signature []byte) {
	return signer.SignMessage(a.buildMessage(prefix, digest))
}

func (a *Archive) buildMessage(prefix string, digest Digest) []byte {
	return slices.Concat([]byte(prefix), a.keyDigest[:], digest[:])
}

// VerifyDigest returns the signer of a result of SignDigest. Its certificate may have expired, or be revoked.
func (a *Archive) VerifyDigest(prefix string, digest Digest, certificate, signature []byte) (protocol.Caller, error) {
	signer, err := a.subjects.getResult(certificate, func(certificate []byte) (certified certifiedKey, err error) {
		certified.subject, certified.key, err = a.VerifyCertificate(certificate)
		return certified, err
	})
	switch {
	case err != nil:
		return protocol.Caller{}, errors.New(err.Error()) // CodeDenied would attribute the failure to the caller's credential.
	case signer.subject.Role == protocol.RolePeer:
		return protocol.Caller{}, fmt.Errorf("the signer %s is a peer, expected a client", signer.subject.ID)
	case !ed25519.Verify(signer.key, a.buildMessage(prefix, digest), signature):
		return protocol.Caller{}, fmt.Errorf("the signature of %s does not match", signer.subject.ID)
	}
	return signer.subject, nil
}

// SignStatements sets DepositedAt and the Proof of each element. A path lets its reader confirm a
// guess of another whole Statement of the call, so they must all have the same readers.
func (a *Archive) SignStatements(signer Signer, unsigned []*Evidence) {
	now := time.Now().Truncate(time.Millisecond).UTC()
	for batch := range slices.Chunk(unsigned, MaxBatchCount) {
		for _, element := range batch {
			element.DepositedAt, element.Proof = now, Proof{Path: make([]Digest, 0, maxPathLength)}
		}
		certificate, signature := a.SignDigest(signer, depositPrefix, buildTree(batch))
		for _, element := range batch {
			element.Certificate, element.Signature = certificate, signature
		}
	}
}

// VerifyEvidence returns the depositor that has signed the Statement. The caller must compare that with the document.
func (a *Archive) VerifyEvidence(signed *Evidence) (protocol.Caller, error) {
	if len(signed.Path) > maxPathLength {
		return protocol.Caller{}, fmt.Errorf("the Merkle path has %d elements, expected at most %d", len(signed.Path), maxPathLength)
	}
	depositor, err := a.VerifyDigest(depositPrefix, signed.computeRoot(), signed.Certificate, signed.Signature)
	if err == nil && depositor.Role == protocol.RoleReader {
		return protocol.Caller{}, fmt.Errorf("the signer %s is a reader, which cannot store", depositor.ID)
	}
	return depositor, err
}

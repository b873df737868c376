package fixity

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/access/evidence"
	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// An attestation is JSON Lines: an attestationHeader, an AttestedDocument for each name in ascending order, and an attestationFooter.
// The signature covers the SHA-256 of the preceding lines as encoding/json writes them, so that no editor's line ends or white space break it.
const (
	attestationFormat = "custody attestation 1"
	attestationPrefix = "custody v1 attestation\x00"
)

// Attestation says which documents a credential has read below a prefix.
type Attestation struct {
	Archive       string          `json:"archive"` // The fingerprint of the authority.
	Prefix        string          `json:"prefix"`
	AttestedAt    time.Time       `json:"attested_at"` // By the attester's clock.
	Attester      protocol.PeerID `json:"attester"`
	AttesterRole  string          `json:"attester_role"`
	DocumentCount int             `json:"document_count"`
	UnsignedCount int             `json:"unsigned_count"` // The documents without a depositor's evidence.
}

type attestationHeader struct {
	Format string `json:"format"`
	Attestation
	Authority    []byte   `json:"authority"`
	Certificates [][]byte `json:"certificates"` // Of the depositors.
}

// AttestedDocument is one version.
type AttestedDocument struct {
	Name    string           `json:"name"`
	Size    int64            `json:"size"`
	SHA256  evidence.Digest  `json:"sha256"`
	Deposit *AttestedDeposit `json:"deposit"` // Nil if the version has no evidence.
}

// AttestedDeposit is the evidence of an AttestedDocument.
type AttestedDeposit struct {
	Depositor        protocol.PeerID   `json:"depositor"`
	DepositedAt      time.Time         `json:"deposited_at"`
	CertificateIndex int               `json:"certificate_index"`
	Signature        []byte            `json:"signature"`
	Path             []evidence.Digest `json:"path"`
	LeftMask         uint8             `json:"left_mask"`
}

type attestationFooter struct {
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

// AttestationBuilder collects the documents of an attestation. The zero value has none.
type AttestationBuilder struct {
	header    attestationHeader
	documents []AttestedDocument
}

// AddDocument takes the verified evidence of a version, whose depositor is zero if it has only a Statement without a time.
func (b *AttestationBuilder) AddDocument(verified *evidence.Evidence, depositor protocol.PeerID) {
	document := AttestedDocument{Name: verified.Name, Size: verified.Size, SHA256: verified.SHA256}
	if depositor == 0 {
		b.header.UnsignedCount++
	} else {
		index := slices.IndexFunc(b.header.Certificates, func(certificate []byte) bool { return bytes.Equal(certificate, verified.Certificate) })
		if index < 0 {
			index, b.header.Certificates = len(b.header.Certificates), append(b.header.Certificates, verified.Certificate)
		}
		document.Deposit = &AttestedDeposit{depositor, verified.DepositedAt, index, verified.Signature, verified.Path, verified.LeftMask}
	}
	b.documents = append(b.documents, document)
}

// SignAttestation returns the contents of the file.
func (b *AttestationBuilder) SignAttestation(attester *identity.Identity, prefix string) (Attestation, []byte, error) {
	archive, header := evidence.NewArchive(attester.GetTrustAnchor()), b.header
	header.Format, header.Authority, header.Archive = attestationFormat, archive.GetCertificate(), archive.GetFingerprint()
	header.Prefix, header.DocumentCount, header.AttestedAt = prefix, len(b.documents), time.Now().Truncate(time.Second).UTC()
	header.Attester, header.AttesterRole = attester.ID, attester.Role.String()
	slices.SortFunc(b.documents, func(left, right AttestedDocument) int { return strings.Compare(left.Name, right.Name) })
	var contents bytes.Buffer
	encoder := newLineEncoder(&contents)
	err := encoder.Encode(header)
	for _, document := range b.documents {
		err = cmp.Or(err, encoder.Encode(document))
	}
	var footer attestationFooter
	footer.Certificate, footer.Signature = archive.SignDigest(attester, attestationPrefix, sha256.Sum256(contents.Bytes()))
	if err = cmp.Or(err, encoder.Encode(footer)); err == nil && contents.Len() > maxManifestSize {
		err = fmt.Errorf("the attestation has %d bytes, expected at most %d: attest the directories below %q separately", contents.Len(), maxManifestSize, prefix)
	}
	return header.Attestation, contents.Bytes(), err
}

func newLineEncoder(destination io.Writer) *json.Encoder {
	encoder := json.NewEncoder(destination)
	encoder.SetEscapeHTML(false)
	return encoder
}

// decodeLine writes the signed form of the next value to signed. It refuses an unknown or repeated key, whose text no signature would cover.
func decodeLine(decoder *json.Decoder, value any, signed io.Writer) error {
	var raw json.RawMessage
	var line bytes.Buffer
	if err := decoder.Decode(&raw); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file is truncated")
	} else if err != nil {
		return err
	}
	if err := cmp.Or(json.Unmarshal(raw, value), newLineEncoder(&line).Encode(value)); err != nil {
		return err
	}
	if !bytes.Equal(raw, bytes.TrimSpace(line.Bytes())) && !slices.Equal(listSortedTokens(raw), listSortedTokens(line.Bytes())) {
		return errors.New("a key is unknown, repeated or missing, or a value is not in the form that 'custody attest' writes")
	}
	_, err := signed.Write(line.Bytes())
	return err
}

func listSortedTokens(encoded []byte) (tokens []string) {
	for decoder := json.NewDecoder(bytes.NewReader(encoded)); ; {
		token, err := decoder.Token()
		if err != nil {
			slices.Sort(tokens)
			return tokens
		}
		tokens = append(tokens, fmt.Sprint(token))
	}
}

func (m *Manifest) parseAttestation(source io.Reader) error {
	decoder, signed := json.NewDecoder(source), sha256.New()
	var header attestationHeader
	if err := decodeLine(decoder, &header, signed); header.Format != attestationFormat && (err == nil || header.Format != "") {
		return fmt.Errorf("the format is %.80q, expected %q", header.Format, attestationFormat)
	} else if err != nil {
		return fmt.Errorf("the header: %w", err)
	}
	for index := range header.DocumentCount {
		document := &AttestedDocument{}
		if err := decodeLine(decoder, document, signed); err != nil {
			return fmt.Errorf("document %d of %d: %w", index+1, header.DocumentCount, err)
		}
		relative, hasPrefix := strings.CutPrefix(document.Name, header.Prefix)
		if !hasPrefix || index > 0 && relative <= m.Entries[index-1].Path {
			return fmt.Errorf("document %q is outside of %q, repeated or out of order", document.Name, header.Prefix)
		}
		m.Entries = append(m.Entries, &Entry{Path: relative, Algorithm: crypto.SHA256, Digest: document.SHA256[:], Attested: document})
	}
	var footer attestationFooter
	if err := decodeLine(decoder, &footer, io.Discard); err != nil {
		return fmt.Errorf("the signature after the %d documents: %w", header.DocumentCount, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the signature, expected the end of the file")
	}
	m.Attestation = &header.Attestation
	return m.verifySignatures(&header, evidence.Digest(signed.Sum(nil)), footer)
}

func (m *Manifest) verifySignatures(header *attestationHeader, digest evidence.Digest, footer attestationFooter) error {
	anchor, err := identity.ParseTrustAnchor(header.Authority)
	if err != nil {
		return err
	}
	archive := evidence.NewArchive(anchor)
	attester, err := archive.VerifyDigest(attestationPrefix, digest, footer.Certificate, footer.Signature)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	unsignedCount := 0
	for _, entry := range m.Entries {
		if entry.Attested.Deposit == nil {
			unsignedCount++
		} else {
			workers.Go(func() error { return entry.Attested.verifyDeposit(archive, header.Certificates) })
		}
	}
	if err = workers.Wait(); header.Archive != archive.GetFingerprint() || header.Attester != attester.ID ||
		header.AttesterRole != attester.Role.String() || header.UnsignedCount != unsignedCount {
		return fmt.Errorf("the header contradicts the rest: %s %s of archive %s has signed, and %d documents have no evidence",
			attester.Role, attester.ID, archive.GetFingerprint(), unsignedCount)
	}
	return err
}

func (d *AttestedDocument) verifyDeposit(archive *evidence.Archive, certificates [][]byte) error {
	deposit := d.Deposit
	if deposit.CertificateIndex < 0 || deposit.CertificateIndex >= len(certificates) {
		return fmt.Errorf("document %q has certificate_index %d, expected less than %d", d.Name, deposit.CertificateIndex, len(certificates))
	}
	depositor, err := archive.VerifyEvidence(&evidence.Evidence{
		Statement: evidence.Statement{Name: d.Name, Size: d.Size, SHA256: d.SHA256, DepositedAt: deposit.DepositedAt},
		Proof:     evidence.Proof{Certificate: certificates[deposit.CertificateIndex], Signature: deposit.Signature, Path: deposit.Path, LeftMask: deposit.LeftMask},
	})
	if err == nil && depositor.ID != deposit.Depositor {
		err = fmt.Errorf("%s has signed, expected %s", depositor.ID, deposit.Depositor)
	}
	if err != nil {
		return fmt.Errorf("the evidence of document %q is invalid: %w", d.Name, err)
	}
	return nil
}

// CheckArchive fails unless the authority of the attestation has the fingerprint. Anyone can create another one.
func (a *Attestation) CheckArchive(fingerprint string) error {
	if !strings.EqualFold(a.Archive, strings.Join(strings.Fields(strings.ReplaceAll(fingerprint, ":", " ")), "")) {
		return fmt.Errorf("the attestation is from archive %s, expected %s", a.Archive, fingerprint)
	}
	return nil
}

package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func issueIdentity(authority *identity.Authority, role protocol.Role, lifetime time.Duration) *identity.Identity {
	authority = authority.CopyWithKeyChecks(identity.KeyChecks{identity.ArchiveScope: identity.CreateID().String()})
	credentials := testassert.RequireValue(authority.Issue(protocol.Caller{ID: identity.CreateID(), Role: role}, time.Now().Add(lifetime)))
	return testassert.RequireValue(identity.Load(credentials))
}

func signBatch(signer *identity.Identity, count int) (archive *Archive, batch []*Evidence) {
	for index := range count {
		name := fmt.Sprint("letters/", index)
		batch = append(batch, &Evidence{Statement: Statement{Name: name, Size: int64(index), SHA256: sha256.Sum256([]byte(name))}})
	}
	archive = NewArchive(signer.GetTrustAnchor())
	archive.SignStatements(signer, batch)
	return archive, batch
}

func TestEveryBatchSizeVerifiesAfterTheExpiry(t *testing.T) {
	const maxEncodedSize = 500
	signer := issueIdentity(testassert.RequireValue(identity.CreateAuthority()), protocol.RoleDepositor, -time.Hour)
	for count := 1; count <= 2*MaxBatchCount+1; count++ {
		archive, batch := signBatch(signer, count)
		for _, signed := range batch {
			encoded := archive.EncodeEvidence(signed)
			decoded := testassert.RequireValue(archive.DecodeEvidence(signed.Name, signed.Size, encoded))
			depositor, err := archive.VerifyEvidence(decoded)
			if err != nil || depositor != signer.Caller || !reflect.DeepEqual(decoded.Statement, signed.Statement) || len(encoded) > maxEncodedSize {
				t.Fatalf("%s of %d has depositor %v, %d bytes and error %v, expected %v and at most %d", signed.Name, count, depositor, len(encoded), err, signer.Caller, maxEncodedSize)
			}
		}
		if count == 1 || count == MaxBatchCount {
			t.Logf("a batch of %d has %d bytes for each document, and the certificate has %d", count, len(archive.EncodeEvidence(batch[0])), len(batch[0].Certificate))
		}
	}
}

func TestSignatureBindsEveryField(t *testing.T) {
	authority := testassert.RequireValue(identity.CreateAuthority())
	archive, batch := signBatch(issueIdentity(authority, protocol.RoleWriter, time.Hour), 5)
	signWith := func(authority *identity.Authority, role protocol.Role) func(*Evidence) {
		return func(e *Evidence) { archive.SignStatements(issueIdentity(authority, role, time.Hour), []*Evidence{e}) }
	}
	for name, change := range map[string]func(*Evidence){
		"name":     func(e *Evidence) { e.Name = batch[1].Name },
		"size":     func(e *Evidence) { e.Size++ },
		"contents": func(e *Evidence) { e.SHA256[31]++ },
		"time":     func(e *Evidence) { e.DepositedAt = e.DepositedAt.Add(time.Millisecond) },
		"path":     func(e *Evidence) { e.Path = e.Path[1:] },
		"side":     func(e *Evidence) { e.LeftMask ^= 1 },
		"depositor": func(e *Evidence) {
			e.Certificate, _ = issueIdentity(authority, protocol.RoleWriter, time.Hour).SignMessage(nil)
		},
		"reader":          signWith(authority, protocol.RoleReader),
		"peer":            signWith(authority, protocol.RolePeer),
		"other authority": signWith(testassert.RequireValue(identity.CreateAuthority()), protocol.RoleWriter),
	} {
		changed := *batch[0]
		change(&changed)
		if _, err := archive.VerifyEvidence(&changed); err == nil {
			t.Errorf("evidence with a changed %s is valid, expected an error", name)
		}
	}
}

func TestDamagedEncodingYieldsNoOtherStatement(t *testing.T) {
	archive, batch := signBatch(issueIdentity(testassert.RequireValue(identity.CreateAuthority()), protocol.RoleWriter, time.Hour), MaxBatchCount)
	signed := batch[3]
	encoded := archive.EncodeEvidence(signed)
	for index := range encoded {
		flipped := slices.Clone(encoded)
		flipped[index] ^= 0x80
		for _, damaged := range [][]byte{flipped, encoded[:index]} {
			decoded, err := archive.DecodeEvidence(signed.Name, signed.Size, damaged)
			if err == nil {
				_, err = archive.VerifyEvidence(decoded)
			}
			// DEFLATE has padding bits, which may change without any effect.
			if err == nil && !bytes.Equal(archive.EncodeEvidence(decoded), encoded) {
				t.Fatalf("damage at byte %d yields the valid evidence %+v", index, decoded)
			}
		}
	}
}

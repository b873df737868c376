package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// Credential describes an issued certificate.
type Credential struct {
	ID     protocol.PeerID `json:"id"`
	Role   string          `json:"role"` // The result of protocol.Role.String.
	Name   string          `json:"name"`
	Expiry time.Time       `json:"expiry"`
	Scope  protocol.Scope  `json:"scope,omitempty" table:"-"` // Empty unless the certificate is restricted to collections.
	// SealedGrantKey lets a holder of the CA key send the credential the keys of collections.
	SealedGrantKey sealedKey `json:"sealed_grant_key,omitempty" table:"-"`

	domain *string // Of a peer's invitation, if the register has it.
}

// sealedKey is stored as hexadecimal digits. It is a string, so that a Credential is comparable.
type sealedKey string

func (k sealedKey) MarshalText() ([]byte, error) { return profile.Key(k).MarshalText() }

func (k *sealedKey) UnmarshalText(text []byte) error {
	var decoded profile.Key
	err := decoded.UnmarshalText(text)
	*k = sealedKey(decoded)
	return err
}

func (c Credential) getCaller() protocol.Caller {
	role, _ := protocol.ParseRole(c.Role) // An unknown role gets no key.
	return protocol.Caller{ID: c.ID, Role: role, Collections: c.Scope}
}

// HasRole reports whether the certificate grants role.
func (c Credential) HasRole(role protocol.Role) bool { return c.Role == role.String() }

// DescribeCredential describes a PEM certificate that identity.Load accepts.
func DescribeCredential(certificate, name string) Credential {
	description, _ := identity.DescribeCertificate(certificate)
	return Credential{ID: description.Subject.ID, Role: description.Subject.Role.String(), Name: name, Expiry: description.Expiry, Scope: description.Subject.Collections}
}

// mergeCredentials returns one element for each ID, in order of first occurrence, with its first name and its latest expiry.
// A renewal with a shorter lifetime does not invalidate the earlier certificate.
func mergeCredentials(credentials []Credential) (merged []Credential) {
	indexes := map[protocol.PeerID]int{}
	for _, credential := range credentials {
		index, isKnown := indexes[credential.ID]
		if !isKnown {
			indexes[credential.ID], merged = len(merged), append(merged, credential)
			continue
		}
		merged[index].Name = cmp.Or(merged[index].Name, credential.Name)
		merged[index].SealedGrantKey = cmp.Or(merged[index].SealedGrantKey, credential.SealedGrantKey)
		if credential.Expiry.After(merged[index].Expiry) {
			merged[index].Expiry = credential.Expiry
		}
	}
	return merged
}

// Register is the append-only list of the credentials that one administrator's machine has issued.
// The zero value has no file: it is empty and records nothing.
type Register struct {
	layout   Layout
	operator *profile.Profile
}

// registerLine is one line of the file. The profiles of several archives may share a directory, and thus a file.
type registerLine struct {
	Credential
	OrderKey profile.Key `json:"order_key"`
	Domain   *string     `json:"domain,omitempty"`
}

// GetRegister returns the register of an administrator whose profile is in the directory.
func (l Layout) GetRegister(operator *profile.Profile) Register {
	return Register{layout: l, operator: operator}
}

func (l Layout) getRegisterPath() string { return filepath.Join(string(l), "credentials.jsonl") }

// SerializeAccess makes every other caller wait until release, so that a name that the register lacks stays unused.
func (r Register) SerializeAccess() (release func()) {
	return fsutil.SerializeDirectoryAccess(filepath.Dir(r.layout.getRegisterPath()))
}

// RecordCredentials appends credentials durably, with one write, so that concurrent commands lose no line.
func (r Register) RecordCredentials(credentials ...Credential) error {
	if r.operator == nil {
		return nil
	}
	var lines []byte
	for _, credential := range credentials {
		line, err := json.Marshal(registerLine{Credential: credential, OrderKey: r.operator.Archive.OrderKey, Domain: credential.domain})
		if err != nil {
			return err
		}
		lines = append(append(lines, '\n'), line...) // The leading newline ends a line that a crash has truncated.
	}
	file, err := os.OpenFile(r.layout.getRegisterPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, secretFileMode)
	if err == nil {
		fsutil.InheritDirectoryOwner(file.Name())
		_, err = file.Write(lines)
		err = errors.Join(err, file.Sync(), file.Close(), fsutil.SyncDirectory(filepath.Dir(file.Name())))
	}
	if err != nil {
		return fmt.Errorf("record the issued credentials: %w", err)
	}
	return nil
}

// ListCredentials returns the recorded credentials, the administrator's own, and those of the client.toml beside it.
// An archive of wire version 1 has no record of the latter two.
func (r Register) ListCredentials() ([]Credential, error) {
	if r.operator == nil {
		return nil, nil
	}
	text, err := os.ReadFile(r.layout.getRegisterPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var credentials []Credential
	orderKey := r.operator.Archive.OrderKey
	for encoded := range bytes.Lines(text) {
		// A malformed line belongs to a write that was never confirmed.
		if line := (registerLine{}); json.Unmarshal(encoded, &line) == nil && bytes.Equal(line.OrderKey, orderKey) {
			line.domain = line.Domain
			credentials = append(credentials, line.Credential)
		}
	}
	credentials = append(credentials, DescribeCredential(r.operator.Credentials.Certificate, ""))
	path := r.layout.GetClientProfilePath()
	if writer, err := profile.Load(path); err == nil && bytes.Equal(writer.Archive.OrderKey, orderKey) {
		credentials = append(credentials, DescribeCredential(writer.Credentials.Certificate, filepath.Base(path)))
	}
	return mergeCredentials(credentials), nil
}

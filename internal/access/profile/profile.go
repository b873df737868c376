// Package profile reads and writes a client's profile: one self-contained TOML
// file with the archive's parameters, credentials, contacts and keys.
package profile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/pelletier/go-toml/v2"

	"custody/internal/access/identity"
	"custody/internal/base/fsutil"
	"custody/internal/base/textfile"
	"custody/internal/protocol"
)

const formatVersion = 1

// Profile holds everything that a client needs. All of it is secret.
type Profile struct {
	SealingKey  Key    `toml:"sealing_key,omitempty"`
	S3AccessKey string `toml:"s3_access_key,omitempty"`
	S3SecretKey string `toml:"s3_secret_key,omitempty"`
	// OrderSigningKey is an ed25519.PrivateKey. Only the administrator has it.
	OrderSigningKey Key `toml:"order_signing_key,omitempty"`
	// LacksKeyCheck marks a profile of an earlier release, whose sealing key and group count may be wrong. Encode keeps that mark.
	LacksKeyCheck bool `toml:"-"`
	// Passphrase, unless empty, makes Save encrypt the file. Encode ignores it.
	Passphrase string `toml:"-"`
	Membership
	// Collections replaces SealingKey if the certificate is restricted to collections.
	Collections []Collection `toml:"collections,omitempty"`
}

type document struct {
	Version int `toml:"version"`
	Profile
}

// keyCheckPattern captures the result of ComputeKeyCheck. It is in a comment, because earlier releases refuse unknown keys.
// It is all that they check, and all that a profile has whose certificate they have issued.
var keyCheckPattern = regexp.MustCompile(`# sealing_key_check: (\S+)`)

// Load reads and validates a profile file without a passphrase.
func Load(path string) (*Profile, error) { return LoadProtected(path, nil) }

// LoadProtected is Load for any profile. It calls getPassphrase, which may be nil, only if the file has a passphrase.
func LoadProtected(path string, getPassphrase func() (string, error)) (*Profile, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	text, passphrase, err := unlockText(file, getPassphrase)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	profile, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid profile of a reader, writer or administrator: %w", path, err)
	}
	profile.Passphrase = passphrase
	return profile, nil
}

// Parse decodes and validates the contents of a profile file.
func Parse(text []byte) (*Profile, error) {
	var decoded document
	if err := DecodeTOML(text, formatVersion, &decoded); err != nil {
		return nil, err
	}
	if err := decoded.validateFields(); err != nil {
		return nil, err
	}
	text, _ = textfile.DecodeText(text) // DecodeTOML has reported its error.
	match := keyCheckPattern.FindSubmatch(text)
	signed, isSigned := decoded.Credentials.GetKeyChecks()[decoded.getKeyScope()]
	switch {
	case len(decoded.Collections) > 0 && signed != string(decoded.ComputeKeyCheck()):
		return nil, errors.New("[[collections]] or archive.group_count does not match the signed key check of the certificate: use an unchanged copy of the profile")
	case match != nil && !bytes.EqualFold(match[1], decoded.ComputeKeyCheck()):
		return nil, errors.New("sealing_key or archive.group_count does not match sealing_key_check: use an unchanged copy of the profile")
	case isSigned && signed != string(decoded.ComputeKeyCheck()):
		return nil, errors.New("sealing_key or archive.group_count does not match the signed key check of the certificate: use an unchanged copy of the profile")
	}
	decoded.LacksKeyCheck = match == nil && !isSigned
	return &decoded.Profile, nil
}

// ComputeKeyCheck covers what decides the object ID and the group of a name. With a wrong value, every name would seem absent.
func (p *Profile) ComputeKeyCheck() []byte {
	mac := hmac.New(sha256.New, p.SealingKey)
	fmt.Fprintf(mac, "custody v1 profile check %d", p.Archive.GroupCount)
	for _, collection := range p.Collections {
		fmt.Fprintf(mac, " %d %q %x", collection.ID, collection.Name, []byte(collection.NamingKey))
		for _, key := range collection.Generations {
			fmt.Fprintf(mac, " %d %x", key.Generation, [][]byte{key.AttributesKey, key.PublicKey, key.PrivateKey})
		}
	}
	return fmt.Appendf(nil, "%.8x", mac.Sum(nil))
}

// ComputeKeyChecks returns what the authority signs about the keys of this profile.
func (p *Profile) ComputeKeyChecks() identity.KeyChecks {
	return identity.KeyChecks{p.getKeyScope(): string(p.ComputeKeyCheck())}
}

func (p *Profile) getKeyScope() identity.KeyScope {
	if len(p.Collections) > 0 {
		return identity.CollectionsScope
	}
	return identity.ArchiveScope
}

// HasSignedKeyCheck reports whether the certificate confirms the sealing key and the group count.
func (p *Profile) HasSignedKeyCheck() bool {
	return p.Credentials.GetKeyChecks()[p.getKeyScope()] == string(p.ComputeKeyCheck())
}

// Encode validates the profile and returns the contents of its file.
func (p *Profile) Encode() ([]byte, error) {
	if err := p.validateFields(); err != nil {
		return nil, err
	}
	text, err := toml.Marshal(document{Version: formatVersion, Profile: *p})
	if p.LacksKeyCheck {
		return text, err
	}
	return fmt.Appendf(text, "\n# sealing_key_check: %s\n", p.ComputeKeyCheck()), err
}

// Save durably replaces the file at path, with mode 0600.
func (p *Profile) Save(path string) error {
	text, err := p.Encode()
	if err == nil && p.Passphrase != "" {
		text, err = EncryptText(text, p.Passphrase)
	}
	if err != nil {
		return fmt.Errorf("profile %s: %w", path, err)
	}
	return fsutil.WriteFile(path, text, 0o600)
}

// GetOrderSigningKey returns the archive's order key, or a CodeDenied error if the profile has none.
func (p *Profile) GetOrderSigningKey() (ed25519.PrivateKey, error) {
	if len(p.OrderSigningKey) == 0 {
		return nil, protocol.NewError(protocol.CodeDenied, "the profile has no order_signing_key: use the administrator's profile")
	}
	return ed25519.PrivateKey(p.OrderSigningKey), nil
}

func (p *Profile) validateFields() error {
	subject, err := p.LoadIdentity()
	switch {
	case err != nil:
		return err
	case subject.Role == protocol.RolePeer:
		return errors.New("the credentials have role peer: expected those of a reader, writer or administrator")
	case len(p.Contacts)+len(p.StableContacts) == 0:
		return errors.New("there is no [[contacts]] entry: add the id and address of a peer")
	case len(p.OrderSigningKey) > 0 && !isKeyPair(p.OrderSigningKey, p.Archive.OrderKey):
		return errors.New("order_signing_key does not match archive.order_key")
	}
	return p.validateKeys(subject.Collections)
}

func isKeyPair(privateKey, publicKey Key) bool {
	return len(privateKey) == ed25519.PrivateKeySize &&
		bytes.Equal(ed25519.NewKeyFromSeed(privateKey[:ed25519.SeedSize]), privateKey) &&
		bytes.Equal(privateKey[ed25519.SeedSize:], publicKey)
}

package profile

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"

	"custody/internal/access/identity"
	"custody/internal/base/units"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// Membership is what a peer or client needs to connect to its archive. Embed it in the struct of a TOML file.
type Membership struct {
	// StableContacts are addresses, usually with host names, at which the administrator keeps some peer, whatever its ID.
	StableContacts []string             `toml:"stable_contacts,omitempty"`
	Archive        Archive              `toml:"archive"`
	Credentials    identity.Credentials `toml:"credentials"`
	Contacts       []Contact            `toml:"contacts"`
}

// MaxStableContactCount leaves most of the addresses of an invitation, which are bounded, to ordinary contacts.
const MaxStableContactCount = 8

// Contact is a peer from which the directory can be pulled.
type Contact struct {
	ID      protocol.PeerID `toml:"id"`
	Address string          `toml:"address"`
}

// Archive is the stored form of directory.Archive.
type Archive struct {
	GroupCount   int      `toml:"group_count"`
	WitnessCount int      `toml:"witness_count"`
	Epoch        Duration `toml:"initial_epoch"`
	OrderKey     Key      `toml:"order_key"`
}

// ConvertArchive returns the stored form of archive.
func ConvertArchive(archive directory.Archive) Archive {
	return Archive{
		GroupCount: archive.GroupCount, WitnessCount: archive.WitnessCount,
		Epoch: Duration(archive.Epoch), OrderKey: Key(archive.OrderKey),
	}
}

// GetArchive returns the archive's parameters.
func (m *Membership) GetArchive() directory.Archive {
	return directory.Archive{
		GroupCount: m.Archive.GroupCount, WitnessCount: m.Archive.WitnessCount,
		Epoch: time.Duration(m.Archive.Epoch), OrderKey: ed25519.PublicKey(m.Archive.OrderKey),
		AuthorityKey: m.Credentials.GetAuthorityKey(),
	}
}

// LoadIdentity validates the membership and returns its identity.
func (m *Membership) LoadIdentity() (*identity.Identity, error) {
	if err := m.ValidateArchive(); err != nil {
		return nil, err
	}
	return identity.Load(m.Credentials)
}

// ValidateArchive checks the archive's parameters and contacts.
func (m *Membership) ValidateArchive() error {
	if err := m.Archive.validateFields(); err != nil {
		return err
	}
	for index, contact := range m.Contacts {
		if _, _, err := net.SplitHostPort(contact.Address); err != nil || contact.ID == 0 {
			return fmt.Errorf("contact %d has id %s and address %q: expected a peer's ID and host:port",
				index+1, contact.ID, contact.Address)
		}
	}
	return ValidateStableContacts(m.StableContacts)
}

// ValidateStableContacts checks a value of Membership.StableContacts.
func ValidateStableContacts(addresses []string) error {
	if len(addresses) > MaxStableContactCount {
		return fmt.Errorf("there are %d stable contacts, expected at most %d", len(addresses), MaxStableContactCount)
	}
	for _, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" || strings.ContainsFunc(address, unicode.IsSpace) {
			return fmt.Errorf("a stable contact is %q, expected host:port", address)
		}
	}
	return nil
}

func (a Archive) validateFields() error {
	switch {
	case a.GroupCount < 1 || a.GroupCount > protocol.MaxGroupCount:
		return fmt.Errorf("archive.group_count is %d, expected 1 to %d", a.GroupCount, protocol.MaxGroupCount)
	case a.WitnessCount < protocol.MinVoterCount:
		return fmt.Errorf("archive.witness_count is %d, expected at least %d", a.WitnessCount, protocol.MinVoterCount)
	case a.Epoch <= 0:
		return fmt.Errorf("archive.initial_epoch is %s, expected a positive duration", time.Duration(a.Epoch))
	case len(a.OrderKey) != ed25519.PublicKeySize:
		return fmt.Errorf("archive.order_key has %d bytes, expected %d", len(a.OrderKey), ed25519.PublicKeySize)
	}
	return nil
}

// Key is a byte string that is stored as hexadecimal digits.
type Key []byte

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error omits the text, which may be secret.
func (k *Key) UnmarshalText(text []byte) (err error) {
	if *k, err = hex.AppendDecode(nil, text); err != nil {
		return errors.New("invalid key: expected pairs of hexadecimal digits")
	}
	return nil
}

// Duration is a time.Duration that is stored as text, such as "10m0s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := units.ParseDuration(string(text))
	*d = Duration(value)
	return err
}

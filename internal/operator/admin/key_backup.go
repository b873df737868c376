package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/base/textfile"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const keyBackupVersion = 1

// keyBackup is the plaintext of a backup file: JSON inside an ASCII-armored age file with a scrypt recipient.
type keyBackup struct {
	Version     int          `json:"version"`
	Authority   string       `json:"authority"`             // PEM certificate and key.
	Profile     string       `json:"administrator_profile"` // TOML, with the sealing key and the order signing key.
	Credentials []Credential `json:"credentials,omitempty"`
}

// WriteKeyBackup writes the CA key, the administrator's profile and the register, encrypted under a passphrase, to a path that does not exist.
func (i *Issuer) WriteKeyBackup(path, passphrase string) error {
	if err := cmp.Or(profile.ValidatePassphrase(passphrase), CheckPathIsUnused(path)); err != nil {
		return err
	}
	operator := *i.operator
	operator.Contacts = i.Contacts
	profileText, err := operator.Encode()
	if err != nil {
		return err
	}
	credentials, err := i.Register.ListCredentials()
	if err != nil {
		return err
	}
	backup := keyBackup{Version: keyBackupVersion, Authority: i.authority.Encode(), Profile: string(profileText), Credentials: credentials}
	encrypted, err := backup.encryptContents(passphrase)
	if err != nil {
		return err
	}
	if err := fsutil.CreateFile(path, encrypted, secretFileMode); err != nil {
		return err
	}
	if err := backup.verifyFile(path, passphrase); err != nil {
		return errors.Join(fmt.Errorf("the new backup %s cannot be restored: %w", path, err), os.Remove(path))
	}
	return nil
}

func (b *keyBackup) encryptContents(passphrase string) ([]byte, error) {
	plaintext, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	return profile.EncryptText(plaintext, passphrase)
}

// verifyFile opens path as a restore does, and compares its keys with those of b.
func (b *keyBackup) verifyFile(path, passphrase string) error {
	written, err := readKeyBackup(path, passphrase)
	if err != nil {
		return err
	}
	if written.Authority != b.Authority || written.Profile != b.Profile {
		return errors.New("it has other keys than were written")
	}
	_, err = written.parseIssuer()
	return err
}

// RestoreOptions holds the optional parameters of RestoreKeyBackup.
type RestoreOptions struct {
	AuthorityPath    string   // If not empty, it receives the CA key instead of Layout.GetAuthorityPath.
	ContactAddresses []string // Running peers, as host:port, that precede the contacts of the backup.
}

// RestoreKeyBackup writes the CA key, the register, and the profiles of a new administrator and a new writer.
// The layout's directory may exist, but the key and the profiles may not. It returns the ID of the backup's administrator.
func RestoreKeyBackup(ctx context.Context, path, passphrase string, layout Layout, options RestoreOptions) (protocol.PeerID, error) {
	backup, err := readKeyBackup(path, passphrase)
	if err != nil {
		return 0, fmt.Errorf("key backup %s: %w", path, err)
	}
	issuer, err := backup.parseIssuer()
	if err != nil {
		return 0, fmt.Errorf("key backup %s: %w", path, err)
	}
	previous := DescribeCredential(issuer.operator.Credentials.Certificate, filepath.Base(path))
	if _, issuer.operator.Credentials, err = issuer.issueCredentials(protocol.RoleAdministrator); err != nil {
		return 0, err
	}
	addS3Keys(issuer.operator)
	if err := issuer.AddContacts(ctx, options.ContactAddresses); err != nil {
		return 0, err
	}
	return previous.ID, issuer.writeOperatorFiles(layout, options.AuthorityPath, append(backup.Credentials, previous))
}

// AddContacts puts the running peers at addresses before the Contacts, and before those of the administrator's profile in memory.
func (i *Issuer) AddContacts(ctx context.Context, addresses []string) error {
	subject, err := i.operator.LoadIdentity()
	if err != nil {
		return err
	}
	for _, address := range addresses {
		id, err := transport.DiscoverPeer(ctx, subject, i.authority, address)
		if err != nil {
			return fmt.Errorf("contact %s: %w", address, err)
		}
		i.Contacts = append([]profile.Contact{{ID: id, Address: address}}, i.Contacts...)
		i.HasCurrentContacts = true
	}
	i.operator.Contacts = i.Contacts
	return nil
}

func readKeyBackup(path, passphrase string) (*keyBackup, error) {
	armored, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plaintext, err := profile.DecryptText(armored, passphrase)
	if err != nil {
		return nil, err
	}
	var backup keyBackup
	if err := json.Unmarshal(plaintext, &backup); err != nil {
		return nil, fmt.Errorf("it was not written by 'custody keys backup': %w", err)
	}
	if backup.Version != keyBackupVersion {
		return nil, fmt.Errorf("format version is %d, expected %d: use a newer release", backup.Version, keyBackupVersion)
	}
	return &backup, nil
}

func (b *keyBackup) parseIssuer() (*Issuer, error) {
	operator, err := profile.Parse([]byte(b.Profile))
	if err != nil {
		return nil, err
	}
	return parseIssuer(operator, b.Authority)
}

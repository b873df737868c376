package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"

	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/base/textfile"
	"custody/internal/protocol"
)

const (
	keyBackupVersion = 1
	maxKeyBackupSize = 1 << 20
	// MinPassphraseLength is the smallest number of characters in the passphrase of a new backup.
	MinPassphraseLength = 12
)

// keyBackup is the plaintext of a backup file: JSON inside an ASCII-armored age file with a scrypt recipient.
type keyBackup struct {
	Version   int    `json:"version"`
	Authority string `json:"authority"`             // PEM certificate and key.
	Profile   string `json:"administrator_profile"` // TOML, with the sealing key and the order signing key.
}

// WriteKeyBackup writes the CA key and the administrator's profile, encrypted under a passphrase, to a path that does not exist.
func (i *Issuer) WriteKeyBackup(path, passphrase string) error {
	if length := utf8.RuneCountInString(passphrase); length < MinPassphraseLength {
		return protocol.NewError(protocol.CodeInvalid, "the passphrase has %d characters, expected at least %d", length, MinPassphraseLength)
	}
	if err := CheckPathIsUnused(path); err != nil {
		return err
	}
	operator := *i.operator
	operator.Contacts = i.Contacts
	profileText, err := operator.Encode()
	if err != nil {
		return err
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(path, secretFileMode, func(file io.Writer) error {
		armored := armor.NewWriter(file)
		encrypted, err := age.Encrypt(armored, recipient)
		if err != nil {
			return err
		}
		backup := keyBackup{Version: keyBackupVersion, Authority: i.authority.Encode(), Profile: string(profileText)}
		return errors.Join(json.NewEncoder(encrypted).Encode(backup), encrypted.Close(), armored.Close())
	})
}

// RestoreKeyBackup writes the CA key, the administrator's profile with a renewed certificate, and a new writer's profile.
// The layout's directory may exist, but none of these files may.
func RestoreKeyBackup(path, passphrase string, layout Layout) error {
	issuer, err := readKeyBackup(path, passphrase)
	if err != nil {
		return fmt.Errorf("key backup %s: %w", path, err)
	}
	credentials := &issuer.operator.Credentials
	if credentials.Certificate, err = issuer.authority.Renew(credentials.Certificate, issuer.getExpiry()); err != nil {
		return err
	}
	return issuer.writeOperatorFiles(layout)
}

func readKeyBackup(path, passphrase string) (*Issuer, error) {
	armored, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	decrypted, err := age.Decrypt(armor.NewReader(strings.NewReader(armored)), key)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, errors.New("the passphrase is wrong")
	} else if err != nil {
		return nil, fmt.Errorf("it is damaged, or was not written by 'custody keys backup': %w", err)
	}
	var backup keyBackup
	if err := json.NewDecoder(io.LimitReader(decrypted, maxKeyBackupSize)).Decode(&backup); err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	if backup.Version != keyBackupVersion {
		return nil, fmt.Errorf("format version is %d, expected %d: use a newer release", backup.Version, keyBackupVersion)
	}
	operator, err := profile.Parse([]byte(backup.Profile))
	if err != nil {
		return nil, err
	}
	return parseIssuer(operator, backup.Authority)
}

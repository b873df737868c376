package datadir

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// Invitation is what the administrator issues to a peer. It is secret. The peer keeps it as identity.toml,
// and turns to its contacts whenever its own copy of the directory is lost.
type Invitation struct {
	// Domain is the failure domain. If it is empty, the peer's host serves as one.
	Domain string `toml:"domain"`
	// CurrentEpoch is the epoch setting when the invitation was issued, or zero if the archive was unreachable.
	CurrentEpoch profile.Duration `toml:"current_epoch,omitempty"`
	profile.Membership
}

// GetLatestEpoch returns the epoch from which to estimate the peer's cost. The running peer follows the directory instead.
func (i *Invitation) GetLatestEpoch() time.Duration {
	return time.Duration(cmp.Or(max(i.CurrentEpoch, 0), i.Archive.Epoch))
}

type invitationFile struct {
	Version int `toml:"version"`
	Invitation
}

// CreateInvitation is like WriteInvitation, but replaces no file.
func CreateInvitation(path string, invitation Invitation) error {
	return writeInvitation(fsutil.CreateFile, path, invitation)
}

// WriteInvitation durably writes an invitation file with mode 0600.
func WriteInvitation(path string, invitation Invitation) error {
	return writeInvitation(fsutil.WriteFile, path, invitation)
}

// replaceInvitation replaces the identity file, and erases the previous one with its contacts.
func (l *Locked) replaceInvitation(invitation Invitation) error {
	return writeInvitation(fsutil.WriteFileErasingPrevious, l.getFilePath(identityFileName), invitation)
}

func writeInvitation(write fileWriter, path string, invitation Invitation) error {
	return writeTOML(write, path, "The identity of one peer. Keep it secret, and use it on one machine only.",
		invitationFile{formatVersion, invitation})
}

// ReadInvitation reads and validates an invitation file.
func ReadInvitation(path string) (Invitation, *identity.Identity, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Invitation{}, nil, err
	}
	invitation, subject, err := parseInvitation(text)
	if err != nil {
		return Invitation{}, nil, fmt.Errorf("%s is not a valid file of 'custody invite --role peer': %w", path, err)
	}
	return invitation, subject, nil
}

func parseInvitation(text []byte) (Invitation, *identity.Identity, error) {
	var file invitationFile
	if err := profile.DecodeTOML(text, formatVersion, &file); err != nil {
		return Invitation{}, nil, err
	}
	subject, err := file.LoadIdentity()
	if err == nil && subject.Role != protocol.RolePeer {
		err = fmt.Errorf("the credentials have role %s, expected peer", subject.Role)
	}
	return file.Invitation, subject, err
}

// RenewCertificate verifies a PEM certificate, makes it durable, and then presents it on new connections.
func (l *Locked) RenewCertificate(certificate string) error {
	l.renewalMutex.Lock()
	defer l.renewalMutex.Unlock()
	if err := l.Identity.CheckRenewal(certificate); err != nil {
		return err
	}
	if err := l.CheckPresent(); err != nil {
		return err
	}
	renewed := l.Invitation
	renewed.Credentials.Certificate = certificate
	if err := l.replaceInvitation(renewed); err != nil {
		return err
	}
	return l.Identity.ReplaceCertificate(certificate)
}

// eraseContacts removes the contacts from the identity file.
func (l *Locked) eraseContacts() error {
	l.renewalMutex.Lock()
	defer l.renewalMutex.Unlock()
	if len(l.Invitation.Contacts)+len(l.Invitation.StableContacts) == 0 {
		return nil
	}
	erased := l.Invitation
	erased.Contacts, erased.StableContacts, erased.Credentials.Certificate = nil, nil, l.Identity.GetCertificate()
	if err := l.replaceInvitation(erased); err != nil {
		return err
	}
	l.Invitation.Contacts, l.Invitation.StableContacts = nil, nil
	return nil
}

type fileWriter func(path string, data []byte, mode fs.FileMode) error

func writeTOML(write fileWriter, path, comment string, document any) error {
	text, err := toml.Marshal(document)
	if err != nil {
		return err
	}
	return write(path, append([]byte("# "+comment+"\n\n"), text...), fileMode)
}

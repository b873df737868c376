package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"custody/internal/base/fsutil"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// maxFileStemLength bounds the characters of a volunteer's name in the name of an invitation file.
const maxFileStemLength = 48

// Invitation reports an invitation or a profile.
type Invitation struct {
	ID     protocol.PeerID `json:"id"`
	Role   string          `json:"role" table:"-"`
	Name   string          `json:"name,omitempty"`
	Domain string          `json:"domain,omitempty"`
	Path   string          `json:"path"` // Empty for an earlier invitation whose file is not in the output directory.
	IsNew  bool            `json:"is_new"`
	// IsDomainKnown is false for such an invitation if the register lacks its domain.
	IsDomainKnown bool `json:"-" table:"-"`
}

// RosterInviter gives each volunteer one identity, however often a roster is processed.
type RosterInviter struct {
	issuer          *Issuer
	outputDirectory string
	recordedIDs     map[string]protocol.PeerID // By roster.GetNameKey.
	files           map[protocol.PeerID]Invitation
	// unrecordedFiles has the certificates of the files that the register lacks, because an interrupted
	// command or an earlier release wrote them. The key is the part of the file name after the number.
	unrecordedFiles map[string][]string
}

// NewRosterInviter creates outputDirectory if necessary, and reads the earlier invitations in it and in the register.
func (i *Issuer) NewRosterInviter(outputDirectory string) (*RosterInviter, error) {
	credentials, err := i.Register.ListCredentials()
	if err != nil {
		return nil, err
	}
	if err := fsutil.CreateDirectory(outputDirectory, secretDirectoryMode); err != nil {
		return nil, err
	}
	r := &RosterInviter{
		issuer: i, outputDirectory: outputDirectory,
		recordedIDs: map[string]protocol.PeerID{}, files: map[protocol.PeerID]Invitation{}, unrecordedFiles: map[string][]string{},
	}
	isRecorded := map[protocol.PeerID]bool{}
	for _, credential := range credentials {
		if credential.HasRole(protocol.RolePeer) && credential.Name != "" {
			r.recordedIDs[roster.GetNameKey(credential.Name)], isRecorded[credential.ID] = credential.ID, true
		}
		if credential.domain != nil {
			r.files[credential.ID] = Invitation{Domain: *credential.domain, IsDomainKnown: true}
		}
	}
	entries, err := os.ReadDir(outputDirectory)
	for _, entry := range entries {
		path := filepath.Join(outputDirectory, entry.Name())
		if filepath.Ext(path) != ".toml" {
			continue
		}
		invitation, subject, err := datadir.ReadInvitation(path)
		if err != nil || !slices.Equal(invitation.Archive.OrderKey, i.operator.Archive.OrderKey) {
			continue
		}
		r.files[subject.ID] = Invitation{Domain: invitation.Domain, IsDomainKnown: true, Path: path}
		if _, suffix, _ := strings.Cut(roster.GetNameKey(entry.Name()), "-"); !isRecorded[subject.ID] {
			r.unrecordedFiles[suffix] = append(r.unrecordedFiles[suffix], invitation.Credentials.Certificate)
		}
	}
	return r, err
}

// IsInvited reports whether InviteVolunteer would return an earlier invitation.
func (r *RosterInviter) IsInvited(name string) bool {
	return r.recordedIDs[roster.GetNameKey(name)] != 0 || len(r.unrecordedFiles[getFileSuffix(name)]) > 0
}

// CheckAdoptions fails if the name of an unrecorded file does not tell which of the volunteers it belongs to.
func (r *RosterInviter) CheckAdoptions(volunteers []roster.Volunteer) error {
	names := map[string]string{}
	for _, volunteer := range volunteers {
		suffix := getFileSuffix(volunteer.Name)
		if r.recordedIDs[roster.GetNameKey(volunteer.Name)] != 0 || len(r.unrecordedFiles[suffix]) == 0 {
			continue
		}
		if other, isShared := names[suffix]; isShared {
			return protocol.NewError(protocol.CodeInvalid, "the earlier invitation *-%s may belong to %q or to %q: "+
				"invite each of them alone first, with only that volunteer's file in the output directory", suffix, other, volunteer.Name)
		}
		names[suffix] = volunteer.Name
	}
	return nil
}

func getFileSuffix(name string) string { return convertToFileStem(name) + ".toml" }

// InviteVolunteer returns the latest invitation with the volunteer's name, or else writes one. rowNumber starts at 1.
func (r *RosterInviter) InviteVolunteer(rowNumber int, volunteer roster.Volunteer) (invitation Invitation, err error) {
	suffix := getFileSuffix(volunteer.Name)
	id := r.recordedIDs[roster.GetNameKey(volunteer.Name)]
	if certificates := r.unrecordedFiles[suffix]; id == 0 && len(certificates) > 0 {
		credential := DescribeCredential(certificates[0], volunteer.Name)
		id, r.unrecordedFiles[suffix], err = credential.ID, certificates[1:], r.issuer.Register.RecordCredentials(credential)
	}
	if invitation = r.files[id]; id == 0 {
		invitation = Invitation{Domain: volunteer.Domain, Path: r.choosePath(rowNumber, suffix), IsNew: true}
		id, err = r.issuer.CopyWithName(volunteer.Name).InvitePeer(invitation.Path, invitation.Domain)
	}
	invitation.ID, invitation.Role, invitation.Name = id, protocol.RolePeer.String(), volunteer.Name
	return invitation, err
}

// choosePath starts with a number, which keeps names apart that differ only in punctuation, and avoids the reserved file names of Windows.
func (r *RosterInviter) choosePath(number int, suffix string) string {
	for ; ; number++ {
		path := filepath.Join(r.outputDirectory, fmt.Sprintf("%04d-%s", number, suffix))
		if _, err := os.Lstat(path); err != nil {
			return path
		}
	}
}

// convertToFileStem keeps only the letters and digits of name, with hyphens between their runs.
func convertToFileStem(name string) string {
	words := strings.FieldsFunc(strings.ToLower(name), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark)
	})
	return fmt.Sprintf("%.*s", maxFileStemLength, strings.Join(words, "-"))
}

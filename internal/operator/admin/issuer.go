package admin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// contactCount is the number of peers that a profile or an invitation names.
const contactCount = 32

// maxSecondAddressCount of them are named again with their address of the other IP family, for a machine that has only that one.
const maxSecondAddressCount = 4

// Issuer creates and renews credentials. It needs no connection to the archive.
type Issuer struct {
	// Contacts go into each file that the Issuer writes. They are initially those of the administrator's profile.
	Contacts []profile.Contact
	// HasCurrentContacts means that Contacts come from the running archive, and so may replace those of a renewed profile.
	HasCurrentContacts bool
	// StableContacts also go into each file. They are initially those of the administrator's profile. If nil, a renewed profile keeps its own.
	StableContacts []string
	// Lifetime is the validity of each certificate. It is initially identity.DefaultLifetime.
	Lifetime time.Duration
	// KeepsLaterExpiry makes a renewal keep an expiry beyond Lifetime, because the local clock may be behind.
	KeepsLaterExpiry bool
	// EarliestRenewedExpiry is zero until a certificate has been renewed.
	EarliestRenewedExpiry time.Time
	// CurrentEpoch goes into each invitation. It is initially zero, which means unknown.
	CurrentEpoch profile.Duration
	// Register records each certificate that the Issuer creates or renews.
	Register Register
	// ReadProfile loads a profile that is to be renewed. It is initially profile.Load, which refuses one with a passphrase.
	ReadProfile func(path string) (*profile.Profile, error)
	// ListUnnamedPeers is that of an Admin. It is initially nil, and then the register and Contacts stand in for it.
	ListUnnamedPeers func() ([]protocol.PeerID, error)
	// IsRevoked is Admin.IsCredentialRevoked. It is initially nil, and then every profile can be renewed.
	IsRevoked func(Credential) bool

	name      string // Empty selects the name of the file.
	authority *identity.Authority
	operator  *profile.Profile
}

// LoadIssuer reads the key of the certificate authority that signed the administrator's profile.
func LoadIssuer(operator *profile.Profile, authorityPath string) (*Issuer, error) {
	if _, err := operator.GetOrderSigningKey(); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(authorityPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the CA key %s does not exist: pass --ca-key FILE, or run 'custody keys restore'", authorityPath)
	} else if err != nil {
		return nil, err
	}
	issuer, err := parseIssuer(operator, string(text))
	if err != nil {
		return nil, fmt.Errorf("CA key %s: %w", authorityPath, err)
	}
	return issuer, nil
}

func parseIssuer(operator *profile.Profile, authorityText string) (*Issuer, error) {
	authority, err := identity.ParseAuthority(authorityText)
	if err != nil {
		return nil, err
	}
	if _, err := authority.Renew(operator.Credentials.Certificate, time.Now().Add(time.Hour)); err != nil {
		return nil, fmt.Errorf("it does not belong to the profile's archive: %w", err)
	}
	return newIssuer(authority, operator), nil
}

func newIssuer(authority *identity.Authority, operator *profile.Profile) *Issuer {
	issuer := &Issuer{Contacts: operator.Contacts, StableContacts: operator.StableContacts, Lifetime: identity.DefaultLifetime, authority: authority, operator: operator}
	issuer.ReadProfile = profile.Load
	if operator.HasSignedKeyCheck() {
		issuer.ConfirmKeys()
	}
	return issuer
}

// ConfirmKeys makes each later certificate state that the keys of the administrator's profile are those of the archive.
// Clients refuse every other key from then on, so the caller must have evidence.
func (i *Issuer) ConfirmKeys() {
	i.authority = i.authority.CopyWithKeyChecks(i.operator.ComputeKeyChecks())
}

func (i *Issuer) getExpiry() time.Time { return time.Now().Add(i.Lifetime) }

func (i *Issuer) issueCredentials(role protocol.Role) (protocol.PeerID, identity.Credentials, error) {
	id := identity.CreateID()
	credentials, err := i.authority.Issue(protocol.Caller{ID: id, Role: role}, i.getExpiry())
	return id, credentials, err
}

// InviteClient writes the profile of a new client to a path that does not exist, and returns its ID.
// With collections, the profile has access to those and to no bucket.
func (i *Issuer) InviteClient(path string, role protocol.Role, collections ...ScopedCollection) (protocol.PeerID, error) {
	if role == protocol.RolePeer {
		return 0, protocol.NewError(protocol.CodeInvalid, "role is %s, expected that of a client", role)
	}
	if err := CheckPathIsUnused(path); err != nil {
		return 0, err
	}
	invited := profile.Profile{SealingKey: i.operator.SealingKey, LacksKeyCheck: i.operator.LacksKeyCheck, Membership: i.createMembership(identity.Credentials{})}
	authority, subject := i.authority, protocol.Caller{ID: identity.CreateID(), Role: role}
	if len(collections) > 0 {
		var ids []protocol.CollectionID
		for _, collection := range collections {
			invited.AddKeyring(i.deriveKeyring(collection, role))
			ids = append(ids, collection.state.ID)
		}
		invited.SealingKey, invited.LacksKeyCheck, subject.Collections = nil, false, protocol.NewScope(ids...)
		authority = authority.CopyWithKeyChecks(invited.ComputeKeyChecks())
	}
	var err error
	if invited.Credentials, err = authority.Issue(subject, i.getExpiry()); err != nil {
		return 0, err
	}
	if role == protocol.RoleAdministrator {
		invited.OrderSigningKey = i.operator.OrderSigningKey
	}
	addS3Keys(&invited)
	if err := createProfile(path, &invited); err != nil {
		return 0, err
	}
	return subject.ID, i.recordFile(path, invited.Credentials, nil)
}

func createProfile(path string, created *profile.Profile) error {
	text, err := created.Encode()
	if err != nil {
		return err
	}
	return fsutil.CreateFile(path, text, secretFileMode)
}

// CopyWithName returns an Issuer that records its invitations under name, instead of the name of their file.
func (i *Issuer) CopyWithName(name string) *Issuer {
	named := new(*i)
	named.name = name
	return named
}

// recordFile removes the new file at path unless it can be recorded, so that every credential in use can be found.
func (i *Issuer) recordFile(path string, credentials identity.Credentials, domain *string) error {
	credential := i.describeIssued(credentials, cmp.Or(i.name, filepath.Base(path)))
	credential.domain = domain
	if err := i.Register.RecordCredentials(credential); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func addS3Keys(target *profile.Profile) {
	const accessKeySize = 20
	target.S3AccessKey, target.S3SecretKey = rand.Text()[:accessKeySize], rand.Text()+rand.Text()
}

// InvitePeer writes the invitation of a new peer to a path that does not exist, and returns its ID.
// If domain is empty, the peer's host serves as its failure domain.
func (i *Issuer) InvitePeer(path, domain string) (protocol.PeerID, error) {
	if err := CheckPathIsUnused(path); err != nil {
		return 0, err
	}
	id, credentials, err := i.issueCredentials(protocol.RolePeer)
	if err != nil {
		return 0, err
	}
	invitation := datadir.Invitation{Domain: domain, CurrentEpoch: i.CurrentEpoch, Membership: i.createMembership(credentials)}
	if err := datadir.CreateInvitation(path, invitation); err != nil {
		return 0, err
	}
	return id, i.recordFile(path, credentials, &domain)
}

func (i *Issuer) createMembership(credentials identity.Credentials) profile.Membership {
	contacts := i.Contacts
	if len(i.StableContacts) > 0 { // They count towards the addresses that a seized disk reveals.
		contacts = contacts[:min(len(contacts), contactCount-len(i.StableContacts))]
	}
	return profile.Membership{Archive: i.operator.Archive, Credentials: credentials, Contacts: contacts, StableContacts: i.StableContacts}
}

// ChooseContacts returns a random sample of the dialable peers that are not retired, preferring those that are not evacuating.
func (a *Admin) ChooseContacts() []profile.Contact {
	peers := slices.DeleteFunc(a.listShuffledPeers(), func(peer Peer) bool { return !peer.IsDialable })
	var contacts []profile.Contact
	var secondAddressCount int
	for _, peer := range peers[:min(len(peers), contactCount)] {
		contacts = append(contacts, profile.Contact{ID: peer.ID, Address: peer.Address})
		if second := a.getPeerRecord(peer.ID).Reachability.SecondAddress; second != "" && secondAddressCount < maxSecondAddressCount {
			contacts, secondAddressCount = append(contacts, profile.Contact{ID: peer.ID, Address: second}), secondAddressCount+1
		}
	}
	return contacts[:min(len(contacts), contactCount)]
}

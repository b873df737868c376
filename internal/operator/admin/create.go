package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/core/witness"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

// The parameters that a zero field of ArchiveSpec selects.
const (
	DefaultEpoch        = 10 * time.Minute
	DefaultGroupCount   = 1024
	DefaultWitnessCount = 5
)

// minHolderCount is the number of peers outside a group that its objects need in order to move.
const minHolderCount = 2

// ArchiveSpec describes a new archive.
type ArchiveSpec struct {
	BootstrapMembers []roster.BootstrapMember
	Epoch            time.Duration
	GroupCount       int
	// WitnessCount fixes the size of the groups. Without it they have DefaultWitnessCount witnesses, and seven in a large archive.
	WitnessCount int
	Parity       Parity // Empty selects ParityOn.
	// WritesBundle replaces the data directories by one Bundle, from which those of each machine are created.
	WritesBundle bool
	// AuthorityPath, if not empty, receives the CA key instead of Layout.GetAuthorityPath.
	AuthorityPath string
}

func (s ArchiveSpec) validateFields() error {
	switch {
	case !slices.Contains([]int{3, 5, 7}, s.WitnessCount):
		return protocol.NewError(protocol.CodeInvalid, "the witness count is %d, expected 3, 5 or 7", s.WitnessCount)
	case s.GroupCount < 1 || s.GroupCount > protocol.MaxGroupCount:
		return protocol.NewError(protocol.CodeInvalid, "the group count is %d, expected 1 to %d", s.GroupCount, protocol.MaxGroupCount)
	case len(s.BootstrapMembers) < s.WitnessCount+minHolderCount:
		return protocol.NewError(protocol.CodeInvalid,
			"%d peers are too few for groups of %d witnesses, expected at least %d: a group's witnesses do not hold its objects",
			len(s.BootstrapMembers), s.WitnessCount, s.WitnessCount+minHolderCount)
	case len(s.BootstrapMembers) > directory.MaxPeerCount:
		return protocol.NewError(protocol.CodeInvalid, "there are %d peers, expected at most %d", len(s.BootstrapMembers), directory.MaxPeerCount)
	}
	return validateDuration("epoch", s.Epoch)
}

// CreateArchive creates the keys, profiles and bootstrap peers of an archive in a directory that is absent or empty.
// It returns the IDs of the bootstrap members. After an error the directory is empty again.
func CreateArchive(ctx context.Context, layout Layout, spec ArchiveSpec) ([]protocol.PeerID, error) {
	spec.Epoch, spec.GroupCount = cmp.Or(spec.Epoch, DefaultEpoch), cmp.Or(spec.GroupCount, DefaultGroupCount)
	allowsGroupGrowth := spec.WitnessCount == 0
	spec.WitnessCount = cmp.Or(spec.WitnessCount, DefaultWitnessCount)
	if err := spec.validateFields(); err != nil {
		return nil, err
	}
	releaseDirectory, err := layout.reserveEmptyDirectory()
	if err != nil {
		return nil, err
	}
	defer releaseDirectory()
	issuer, err := createIssuer(spec)
	if err != nil {
		return nil, err
	}
	orders := []protocol.Order{{Kind: protocol.OrderFormat, Format: protocol.NewestFormat, AllowsGroupGrowth: allowsGroupGrowth}}
	if spec.Parity == ParityOff {
		orders = append(orders, Settings{Parity: spec.Parity}.createOrder())
	}
	bundle, err := issuer.createBundle(ctx, spec.BootstrapMembers, orders)
	if err != nil {
		return nil, err
	}
	issuer.Contacts = bundle.contents.Contacts
	issuer.operator.Contacts = issuer.Contacts
	if err := writeArchive(ctx, layout, issuer, bundle, spec); err != nil {
		return nil, errors.Join(err, layout.removeArchive())
	}
	return bundle.listIDs(), nil
}

func writeArchive(ctx context.Context, layout Layout, issuer *Issuer, bundle *Bundle, spec ArchiveSpec) error {
	var err error
	if spec.WritesBundle {
		err = bundle.writeFile(ctx, layout.GetBundlePath())
	} else {
		err = bundle.createDataDirectories(ctx, layout, bundle.ListIndexes(), true)
	}
	if err != nil {
		return err
	}
	var issued []Credential
	for index, member := range bundle.contents.BootstrapMembers {
		issued = append(issued, DescribeCredential(member.Certificate, fmt.Sprintf("peers/%d", index)))
	}
	return issuer.writeOperatorFiles(layout, spec.AuthorityPath, issued)
}

// createIssuer generates every key of an archive.
func createIssuer(spec ArchiveSpec) (*Issuer, error) {
	authority, err := identity.CreateAuthority()
	if err != nil {
		return nil, err
	}
	orderKey, orderSigningKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	operator := &profile.Profile{SealingKey: make([]byte, sealing.KeySize), OrderSigningKey: profile.Key(orderSigningKey)}
	rand.Read(operator.SealingKey)
	addS3Keys(operator)
	operator.Archive = profile.ConvertArchive(directory.Archive{
		GroupCount: spec.GroupCount, WitnessCount: spec.WitnessCount, Epoch: spec.Epoch, OrderKey: orderKey,
	})
	issuer := newIssuer(authority, operator)
	issuer.ConfirmKeys()
	_, operator.Credentials, err = issuer.issueCredentials(protocol.RoleAdministrator)
	return issuer, err
}

// createBundle issues the bootstrap members' credentials, assigns their replicas, and signs the first orders.
func (i *Issuer) createBundle(ctx context.Context, bootstrapMembers []roster.BootstrapMember, orders []protocol.Order) (*Bundle, error) {
	contents := bundleContents{
		Version: bundleVersion, Archive: i.operator.Archive, Authority: i.operator.Credentials.Authority,
		BootstrapMembers: make([]bundledBootstrapMember, len(bootstrapMembers)),
	}
	records := make([]protocol.PeerRecord, len(bootstrapMembers))
	err := concurrency.VisitItems(ctx, bootstrapMembers, runtime.NumCPU(), func(_ context.Context, index int, bootstrapMember roster.BootstrapMember) error {
		id, credentials, err := i.issueCredentials(protocol.RolePeer)
		records[index] = protocol.PeerRecord{ID: id, Revision: 1, Address: bootstrapMember.Address,
			Domain: bootstrapMember.Domain, SoftwareVersion: protocol.DescribeSoftware("", protocol.NewestFormat)}
		contents.BootstrapMembers[index] = bundledBootstrapMember{ID: id, Certificate: credentials.Certificate, PrivateKey: credentials.PrivateKey}
		return errors.Join(err, directory.ValidatePeer(records[index]))
	})
	if err != nil {
		return nil, err
	}
	table := directory.NewTable(i.operator.GetArchive())
	// The authority signs the orders, so that no revocation of an administrator can void them.
	signer := directory.Signer{Kind: protocol.SignerAuthority, Key: i.authority.GetKey()}
	for _, order := range orders {
		if _, err := table.MergeOrder(signer.SignOrder(order)); err != nil {
			return nil, err
		}
	}
	for _, record := range records {
		table.Peers.MergePeer(record)
	}
	random := mathrand.New(mathrand.NewPCG(mathrand.Uint64(), mathrand.Uint64()))
	for _, route := range witness.PlanBootstrapRoutes(records, contents.Archive.GroupCount, witness.ChooseVoterCount(table, len(records), 0), random) {
		table.Routes.MergeGroupConfig(route)
	}
	for _, index := range random.Perm(len(records))[:min(len(records), contactCount)] {
		contents.Contacts = append(contents.Contacts, profile.Contact{ID: records[index].ID, Address: records[index].Address})
	}
	contents.Table = table.Encode()
	return &Bundle{contents: contents, table: table}, nil
}

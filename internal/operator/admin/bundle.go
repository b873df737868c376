package admin

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/base/concurrency"
	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/core/witness"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	// bundleVersion 1 had the private keys in the bundle, and no key files. Version 3 has a format order in its directory,
	// which a release that reads only version 2 would ignore when it creates the replicas.
	bundleVersion = 3
	// maxBundleSize bounds the decompressed contents. It fits directory.MaxPeerCount bootstrap members.
	maxBundleSize = 512 << 20
	// creationConcurrency lets the file system merge the fsyncs of many data directories into one journal commit.
	creationConcurrency = 128
)

// Bundle holds what the data directories of the bootstrap peers are made from. Its file goes to every machine,
// so the private keys of each host are in a key file of their own. Neither has the CA key or the sealing key.
type Bundle struct {
	contents bundleContents
	table    *directory.Table
	layout   Layout // The directory of the file.
}

// bundleContents is stored as gzipped JSON.
type bundleContents struct {
	Version          int                      `json:"version"`
	Archive          profile.Archive          `json:"archive"`
	Contacts         []profile.Contact        `json:"contacts"`
	Authority        string                   `json:"authority"` // PEM certificate.
	Table            []byte                   `json:"directory"`
	BootstrapMembers []bundledBootstrapMember `json:"founders"`
}

type bundledBootstrapMember struct {
	ID          protocol.PeerID `json:"id"`
	Certificate string          `json:"certificate"`
	PrivateKey  string          `json:"private_key,omitempty"` // Empty if it is in a key file.
}

func (b *Bundle) writeFile(ctx context.Context, path string) error {
	b.layout = Layout(filepath.Dir(path))
	if err := b.writeKeyFiles(ctx); err != nil {
		return err
	}
	for index := range b.contents.BootstrapMembers {
		b.contents.BootstrapMembers[index].PrivateKey = ""
	}
	return fsutil.ReplaceFile(path, secretFileMode, func(file io.Writer) error {
		compressed := gzip.NewWriter(file)
		return errors.Join(json.NewEncoder(compressed).Encode(b.contents), compressed.Close())
	})
}

// ReadBundle reads a file that CreateArchive wrote.
func ReadBundle(path string) (*Bundle, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	bundle, err := parseBundle(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not an intact bundle of 'custody init --no-peer-directories': %w", path, err)
	}
	bundle.layout = Layout(filepath.Dir(path))
	return bundle, nil
}

func parseBundle(reader io.Reader) (*Bundle, error) {
	decompressed, err := gzip.NewReader(reader)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(decompressed, maxBundleSize)) // Reading to the end verifies the checksum.
	if err != nil {
		return nil, err
	}
	var contents bundleContents
	if err := json.Unmarshal(text, &contents); err != nil {
		return nil, err
	}
	if contents.Version < 1 || contents.Version > bundleVersion {
		return nil, fmt.Errorf("format version is %d, expected 1 to %d", contents.Version, bundleVersion)
	}
	if len(contents.BootstrapMembers) == 0 {
		return nil, errors.New("it has no bootstrap member")
	}
	membership := contents.getMembership(0)
	if err := membership.ValidateArchive(); err != nil {
		return nil, err
	}
	table := directory.NewTable(membership.GetArchive())
	if err := table.MergeEncoded(contents.Table); err != nil {
		return nil, err
	}
	return &Bundle{contents: contents, table: table}, table.Orders.GetTargetFormat().CheckSupport()
}

func (c *bundleContents) getMembership(index int) profile.Membership {
	bootstrapMember := c.BootstrapMembers[index]
	credentials := identity.Credentials{Authority: c.Authority, Certificate: bootstrapMember.Certificate, PrivateKey: bootstrapMember.PrivateKey}
	return profile.Membership{Archive: c.Archive, Credentials: credentials, Contacts: c.Contacts}
}

func (b *Bundle) getRecord(index int) protocol.PeerRecord {
	record, _ := b.table.Peers.GetPeer(b.contents.BootstrapMembers[index].ID)
	return record
}

// ListIndexes returns the index of every bootstrap member, from 0.
func (b *Bundle) ListIndexes() []int {
	indexes := make([]int, len(b.contents.BootstrapMembers))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// ListIndexesOnHost returns the indexes of the bootstrap members whose address has a host, as roster.ParseHost returns it.
func (b *Bundle) ListIndexesOnHost(host string) []int {
	return slices.DeleteFunc(b.ListIndexes(), func(index int) bool {
		bootstrapMemberHost, _, _ := net.SplitHostPort(b.getRecord(index).Address)
		return bootstrapMemberHost != host
	})
}

func (b *Bundle) listIDs() []protocol.PeerID {
	ids := make([]protocol.PeerID, len(b.contents.BootstrapMembers))
	for index, bootstrapMember := range b.contents.BootstrapMembers {
		ids[index] = bootstrapMember.ID
	}
	return ids
}

// CreationMode selects what ProvideDataDirectories does about a data directory that does not exist.
type CreationMode int

const (
	// CreateNothing makes it an error.
	CreateNothing CreationMode = iota
	// CreateWithReplicas founds the peer.
	CreateWithReplicas
	// CreateWithoutReplicas lets the peer rejoin after the loss of its disk.
	CreateWithoutReplicas
)

// ProvideDataDirectories creates those data directories of the bootstrap members with the given indexes that do not exist.
//
// A bootstrap member's replicas must be created only once, because a second copy would vote under the same replica IDs from an
// empty log. A replaced disk looks like a new one, so only mode tells them apart. CreateWithReplicas also refuses
// a directory that was created here and then vanished.
func (b *Bundle) ProvideDataDirectories(ctx context.Context, layout Layout, indexes []int, mode CreationMode) error {
	var absent []int
	for _, index := range indexes {
		path := layout.GetPeerDirectory(index)
		switch {
		case IsPathUsed(path):
			if err := b.checkDataDirectory(path, index); err != nil {
				return err
			}
		case mode != CreateWithoutReplicas && IsPathUsed(layout.getFoundedMarkerPath(index)):
			return fmt.Errorf("data directory %s has vanished: mount its disk, or pass --rejoin to start its peer with an empty disk", path)
		case mode == CreateNothing:
			return fmt.Errorf("data directory %s does not exist: if its peer has run before, pass --rejoin; "+
				"only if it never has, run this command once with --create-only", path)
		default:
			absent = append(absent, index)
		}
	}
	if err := b.createDataDirectories(ctx, layout, absent, mode == CreateWithReplicas); err != nil {
		return err
	}
	return layout.writeFoundedMarkers(indexes)
}

func (b *Bundle) checkDataDirectory(path string, index int) error {
	existing, err := datadir.Open(path)
	if err != nil {
		return err
	}
	if actual, expected := existing.Identity.ID, b.contents.BootstrapMembers[index].ID; actual != expected {
		return fmt.Errorf("%s belongs to peer %s, but bootstrap member %d of the bundle is %s: pass another --dir", path, actual, index, expected)
	}
	return nil
}

func (l Layout) writeFoundedMarkers(indexes []int) error {
	markerDirectory := filepath.Dir(l.getFoundedMarkerPath(0))
	if err := fsutil.CreateDirectory(markerDirectory, secretDirectoryMode); err != nil {
		return err
	}
	for _, index := range indexes {
		if err := os.WriteFile(l.getFoundedMarkerPath(index), nil, secretFileMode); err != nil {
			return err
		}
	}
	return errors.Join(fsutil.SyncDirectory(markerDirectory), fsutil.SyncDirectory(string(l)))
}

func (b *Bundle) createDataDirectories(ctx context.Context, layout Layout, indexes []int, includesReplicas bool) error {
	if len(indexes) == 0 {
		return nil
	}
	memberships, err := b.loadMemberships(indexes)
	if err != nil {
		return err
	}
	routesByMember := map[protocol.PeerID][]protocol.GroupConfig{}
	if includesReplicas {
		routesByMember = b.indexRoutesByMember()
	}
	createDirectory := func(index int, sibling *datadir.Directory) (*datadir.Directory, error) {
		record := b.getRecord(index)
		return datadir.Create(layout.GetPeerDirectory(index), datadir.Spec{
			Invitation:     datadir.Invitation{Domain: record.Domain, Membership: memberships[index]},
			Table:          b.contents.Table,
			Config:         datadir.NewBootstrapConfig(record.Address),
			WitnessRecords: witness.EncodeBootstrapRecords(record.ID, routesByMember[record.ID], b.table.Orders.GetTargetFormat()),
			Sibling:        sibling,
		})
	}
	first, err := createDirectory(indexes[0], nil)
	if err != nil {
		return err
	}
	return concurrency.VisitItems(ctx, indexes[1:], creationConcurrency, func(_ context.Context, _, index int) error {
		_, err := createDirectory(index, first)
		return err
	})
}

func (b *Bundle) indexRoutesByMember() map[protocol.PeerID][]protocol.GroupConfig {
	routes := map[protocol.PeerID][]protocol.GroupConfig{}
	for group := range protocol.GroupID(b.contents.Archive.GroupCount) {
		route := b.table.Routes.GetGroupConfig(group)
		for _, member := range route.Members {
			routes[member.Peer] = append(routes[member.Peer], route)
		}
	}
	return routes
}

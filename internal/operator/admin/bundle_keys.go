package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/access/profile"
	"custody/internal/base/concurrency"
	"custody/internal/base/fsutil"
)

// hostKeys is the JSON contents of a key file: the PEM private key of each bootstrap member on one host, by its ID.
type hostKeys map[string]string

// getKeyPath returns the key file of a bootstrap member's host. It escapes the colons of an IPv6 address, which Windows forbids.
func (b *Bundle) getKeyPath(index int) string {
	host, _, _ := net.SplitHostPort(b.getRecord(index).Address)
	return filepath.Join(b.layout.getKeyDirectory(), url.QueryEscape(host))
}

func (b *Bundle) writeKeyFiles(ctx context.Context) error {
	keysByPath := map[string]hostKeys{}
	for index, member := range b.contents.BootstrapMembers {
		path := b.getKeyPath(index)
		if keysByPath[path] == nil {
			keysByPath[path] = hostKeys{}
		}
		keysByPath[path][member.ID.String()] = member.PrivateKey
	}
	if err := fsutil.CreateDirectory(b.layout.getKeyDirectory(), secretDirectoryMode); err != nil {
		return err
	}
	return concurrency.VisitItems(ctx, slices.Collect(maps.Keys(keysByPath)), creationConcurrency, func(_ context.Context, _ int, path string) error {
		encoded, err := json.Marshal(keysByPath[path])
		if err != nil {
			return err
		}
		return fsutil.CreateFile(path, encoded, secretFileMode)
	})
}

func readKeyFile(path string) (keys hostKeys, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: copy that file from the directory of 'custody init', and select only the peers of this machine", err)
	}
	if err := json.Unmarshal(encoded, &keys); err != nil {
		return nil, fmt.Errorf("%s is not an intact key file: %w", path, err)
	}
	return keys, nil
}

// loadMemberships returns the verified memberships of the bootstrap members with the given indexes. It reads only their key files.
func (b *Bundle) loadMemberships(indexes []int) (memberships map[int]profile.Membership, err error) {
	memberships = map[int]profile.Membership{}
	keysByPath := map[string]hostKeys{}
	for _, index := range indexes {
		membership := b.contents.getMembership(index)
		if path := b.getKeyPath(index); membership.Credentials.PrivateKey == "" {
			if keysByPath[path] == nil {
				if keysByPath[path], err = readKeyFile(path); err != nil {
					return nil, err
				}
			}
			membership.Credentials.PrivateKey = keysByPath[path][b.contents.BootstrapMembers[index].ID.String()]
			if _, err := membership.LoadIdentity(); err != nil {
				return nil, fmt.Errorf("%s lacks the key of bootstrap member %d of this bundle: %w", path, index, err)
			}
		}
		memberships[index] = membership
	}
	return memberships, nil
}

// Package admin implements the operator's functions: surveys, audits, signed orders, certificates and group recovery.
package admin

import (
	"cmp"
	"context"
	"time"

	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/core/directory"
	"custody/internal/network/session"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	// DefaultReplyTimeout covers a first packet that takes seconds, and the election of a new leader.
	DefaultReplyTimeout = 6 * time.Second
	// maxConnectionCount lets an audit of 12,000 peers make one handshake with each.
	maxConnectionCount = 16384

	// stallTimeoutFactor times the reply timeout is the time without an answer from any peer after which a command gives up.
	// It outlasts the retransmission backoff that follows a stall of two reply timeouts.
	stallTimeoutFactor = 5

	minPollInterval = 100 * time.Millisecond
	maxPollInterval = time.Second
)

// Options configures an Admin. The zero value selects the defaults.
type Options struct {
	// ReplyTimeout is the time without a reply after which a peer counts as unreachable, and a group as having no majority,
	// provided that other peers have answered promptly meanwhile. Without that evidence the error matches fanout.ErrNotReached.
	ReplyTimeout time.Duration
	// CacheDirectory is passed to the session.
	CacheDirectory string
	// Register supplies the credentials that this machine has issued.
	Register Register
	// IgnoresExpiry accepts peers whose certificates have expired, in order to renew them.
	IgnoresExpiry bool
}

// Admin is a connection to an archive. Only events and the surveys of groups work with a reader's profile. It is safe for concurrent use.
type Admin struct {
	profile      *profile.Profile
	session      *session.Session
	keys         *sealing.Keychain
	replyTimeout time.Duration
	stallTimeout time.Duration
	register     Register
	// The retriers are nil, except in the copy of the Admin that an audit uses.
	peerRetrier  *retrier[protocol.PeerID]
	groupRetrier *retrier[protocol.GroupID]
}

// Open connects to the archive of a profile. ctx bounds only the first pull of the directory.
func Open(ctx context.Context, operator *profile.Profile, options Options) (*Admin, error) {
	opened, err := session.Open(ctx, &operator.Membership, session.Options{
		Transport:      transport.Options{MaxOutboundCount: min(getFileLimit()*3/4, maxConnectionCount), IgnoresExpiry: options.IgnoresExpiry},
		CacheDirectory: options.CacheDirectory,
		Keyrings:       operator.ListKeyrings(),
	})
	if err != nil {
		return nil, err
	}
	keys, err := sealing.NewKeychain(operator.SealingKey, opened.GetCollections())
	if err != nil {
		opened.Close()
		return nil, err
	}
	replyTimeout := cmp.Or(options.ReplyTimeout, DefaultReplyTimeout)
	return &Admin{
		profile: operator, session: opened, keys: keys, register: options.Register,
		replyTimeout: replyTimeout, stallTimeout: stallTimeoutFactor * replyTimeout,
	}, nil
}

// Close closes every connection.
func (a *Admin) Close() { a.session.Close() }

// GetSession returns the underlying session, which a client may share.
func (a *Admin) GetSession() *session.Session { return a.session }

// GetArchive returns the archive's fixed parameters.
func (a *Admin) GetArchive() directory.Archive { return a.session.GetArchive() }

// RefreshDirectory pulls the peers, routes and orders that the local directory lacks.
func (a *Admin) RefreshDirectory(ctx context.Context) error { return a.session.Refresh(ctx) }

// measureRefresh is RefreshDirectory. It returns the reply timeout for peers that the directory lists as absent,
// which follows the duration of the refresh, and lets a peer answer that has just returned.
func (a *Admin) measureRefresh(ctx context.Context) (absentPeerTimeout time.Duration, err error) {
	const durationFactor, minTimeout, maxTimeout = 8, 50 * time.Millisecond, time.Second
	startedAt := time.Now()
	err = a.RefreshDirectory(ctx)
	return min(max(durationFactor*time.Since(startedAt), minTimeout), maxTimeout), err
}

// checkAdministrator fails early for an operation in which each peer's denial would otherwise look like a timeout.
func (a *Admin) checkAdministrator() error {
	if role := a.session.GetSelf().Role; role != protocol.RoleAdministrator {
		return protocol.NewError(protocol.CodeDenied, "the profile has role %s, expected administrator", role)
	}
	return nil
}

func (a *Admin) checkGroupID(group protocol.GroupID) error {
	if groupCount := a.GetArchive().GroupCount; int64(group) >= int64(groupCount) {
		return protocol.NewError(protocol.CodeInvalid, "group is %d, expected 0 to %d", group, groupCount-1)
	}
	return nil
}

func readTable[Value any](a *Admin, read func(*directory.Table) Value) (value Value) {
	a.session.AccessTable(func(table *directory.Table) { value = read(table) })
	return value
}

func (a *Admin) getGroupConfig(group protocol.GroupID) protocol.GroupConfig {
	return readTable(a, func(table *directory.Table) protocol.GroupConfig { return table.Routes.GetGroupConfig(group) })
}

// getPeerRecord returns zero for an unknown peer.
func (a *Admin) getPeerRecord(id protocol.PeerID) protocol.PeerRecord {
	return readTable(a, func(table *directory.Table) protocol.PeerRecord {
		record, _ := table.Peers.GetPeer(id)
		return record
	})
}

func (a *Admin) isRetiredPeer(id protocol.PeerID) bool {
	return readTable(a, func(table *directory.Table) bool { return table.Peers.IsRetired(id) })
}

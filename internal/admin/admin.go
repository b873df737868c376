// Package admin implements the operator's functions: surveys, audits, signed orders, certificates and group recovery.
package admin

import (
	"cmp"
	"context"
	"iter"
	"time"

	"custody/internal/concurrency"
	"custody/internal/directory"
	"custody/internal/identity"
	"custody/internal/profile"
	"custody/internal/protocol"
	"custody/internal/sealing"
	"custody/internal/session"
	"custody/internal/transport"
)

const (
	// DefaultReplyTimeout covers a first packet that takes seconds, and the election of a new leader.
	DefaultReplyTimeout = 6 * time.Second
	// maxConnectionCount lets an audit of 12,000 peers make one handshake with each.
	maxConnectionCount = 16384

	minPollInterval = 100 * time.Millisecond
	maxPollInterval = time.Second
)

// Options configures an Admin. The zero value selects the defaults.
type Options struct {
	// ReplyTimeout is the silence after which a peer counts as unreachable, and a group as having no majority.
	ReplyTimeout time.Duration
	// CacheDirectory is passed to the session.
	CacheDirectory string
}

// Admin is a connection to an archive. Surveys and events need only a reader's profile. It is safe for concurrent use.
type Admin struct {
	profile      *profile.Profile
	session      *session.Session
	keys         *sealing.Keys
	replyTimeout time.Duration
	// The retriers are nil, except in the copy of the Admin that an audit uses.
	peerRetrier  *retrier[protocol.PeerID]
	groupRetrier *retrier[protocol.GroupID]
}

// Open connects to the archive of a profile. ctx bounds only the first pull of the directory.
func Open(ctx context.Context, operator *profile.Profile, options Options) (*Admin, error) {
	keys, err := sealing.NewKeys(operator.SealingKey)
	if err != nil {
		return nil, err
	}
	opened, err := session.OpenWithOptions(ctx, &operator.Membership, session.Options{
		Transport:      transport.Options{MaxOutboundCount: min(getFileLimit()*3/4, maxConnectionCount)},
		CacheDirectory: options.CacheDirectory,
	})
	if err != nil {
		return nil, err
	}
	return &Admin{profile: operator, session: opened, keys: keys, replyTimeout: cmp.Or(options.ReplyTimeout, DefaultReplyTimeout)}, nil
}

// Close closes every connection.
func (a *Admin) Close() { a.session.Close() }

// GetSession returns the underlying session, which a client may share.
func (a *Admin) GetSession() *session.Session { return a.session }

// GetArchive returns the archive's fixed parameters.
func (a *Admin) GetArchive() directory.Archive { return a.session.GetArchive() }

// RefreshDirectory pulls the peers, routes and orders that the local directory lacks.
func (a *Admin) RefreshDirectory(ctx context.Context) error { return a.session.Refresh(ctx) }

// copyWithTimeoutFactor returns an Admin on the same session whose reply timeout is factor times as long.
func (a *Admin) copyWithTimeoutFactor(factor int) *Admin {
	extended := new(*a)
	extended.replyTimeout *= time.Duration(factor)
	return extended
}

// checkAdministrator fails early for an operation in which each peer's denial would otherwise look like its silence.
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

func (a *Admin) getCertificateExpiry() time.Time {
	description, _ := identity.DescribeCertificate(a.profile.Credentials.Certificate) // Open has parsed it.
	return description.Expiry
}

func readTable[Value any](a *Admin, read func(*directory.Table) Value) (value Value) {
	a.session.AccessTable(func(table *directory.Table) { value = read(table) })
	return value
}

func (a *Admin) getRoute(group protocol.GroupID) protocol.Route {
	return readTable(a, func(table *directory.Table) protocol.Route { return table.GetRoute(group) })
}

func (a *Admin) mergeRoute(route protocol.Route) {
	a.session.AccessTable(func(table *directory.Table) { table.MergeRoute(route) })
}

// callPeer sends an idempotent request.
func callPeer[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (reply Reply, err error) {
	err = a.peerRetrier.runRequest(ctx, peer, func() (err error) {
		reply, err = attemptPeerCall[Reply](ctx, a, peer, request)
		return err
	})
	return reply, err
}

// attemptPeerCall ends within the reply timeout. It repeats the request while the peer
// is overloaded, and once after a failed connection, because a pooled one may be stale.
func attemptPeerCall[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, a.replyTimeout)
	defer cancel()
	for hasReconnected := false; ; {
		reply, err := session.Call[Reply](ctx, a.session, peer, request)
		switch code := protocol.GetCode(err); {
		case code == protocol.CodeUnreachable && !hasReconnected && ctx.Err() == nil:
			hasReconnected = true
		case code != protocol.CodeOverloaded || concurrency.SleepFor(ctx, minPollInterval) != nil:
			return reply, err
		}
	}
}

func callGroup[Reply protocol.Message](ctx context.Context, a *Admin, group protocol.GroupID, body protocol.Message) (reply Reply, err error) {
	err = a.groupRetrier.runRequest(ctx, group, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, a.replyTimeout)
		defer cancel()
		reply, err = session.CallGroup[Reply](ctx, a.session, group, body)
		return err
	})
	return reply, err
}

// listCopies yields the copies on a peer's disk, one page at a time. An error is the last element.
func (a *Admin) listCopies(ctx context.Context, peer protocol.PeerID, query protocol.ListCopies) iter.Seq2[[]protocol.ListedCopy, error] {
	return func(yield func([]protocol.ListedCopy, error) bool) {
		for {
			page, err := callPeer[*protocol.CopyPage](ctx, a, peer, new(query))
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(page.Copies, nil) || !page.HasMore {
				return
			}
			query.Start = page.Next
		}
	}
}

// listRecords yields a group's records, one page at a time. An error is the last element.
func (a *Admin) listRecords(ctx context.Context, group protocol.GroupID, query protocol.ListRecords) iter.Seq2[*protocol.RecordPage, error] {
	return func(yield func(*protocol.RecordPage, error) bool) {
		for {
			page, err := callGroup[*protocol.RecordPage](ctx, a, group, new(query))
			if !yield(page, err) || err != nil || !page.HasMore {
				return
			}
			query.Start = page.Next
		}
	}
}

// pollUntil calls check, with growing pauses, until it reports true or fails, or ctx ends.
func pollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	for delay := minPollInterval; ; delay = min(2*delay, maxPollInterval) {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := concurrency.SleepFor(ctx, delay); err != nil {
			return err
		}
	}
}

// Package session is a client's connection to an archive. It offers blocking
// calls on top of the event core, and keeps a copy of the directory up to date.
package session

import (
	"cmp"
	"context"
	"sync"

	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/core/routing"
	"custody/internal/network/eventloop"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// defaultMaxOutboundCount keeps the leaders of 1,024 groups and the holders of recent reads connected.
const defaultMaxOutboundCount = 4096

// Options configures a Session. The zero value selects the defaults.
type Options struct {
	Transport transport.Options // MaxOutboundCount defaults to 4,096.
	// CacheDirectory holds the cached directory. It defaults to "custody" under os.UserCacheDir.
	CacheDirectory string
}

// Session is safe for concurrent use.
type Session struct {
	self      protocol.Caller
	archive   directory.Archive
	host      *eventloop.Host
	table     *directory.Table
	router    *routing.Router
	refresher *refresher
	cache     *cache
	closeOnce sync.Once
}

// Open connects to the archive of a profile with the default options.
func Open(ctx context.Context, clientProfile *profile.Profile) (*Session, error) {
	return OpenWithOptions(ctx, &clientProfile.Membership, Options{})
}

// OpenWithOptions returns once it has pulled the directory from a contact, or from a peer that an earlier Session
// knew. ctx bounds only that. The error has CodeUnreachable, or CodeDenied if the credentials were refused.
func OpenWithOptions(ctx context.Context, membership *profile.Membership, options Options) (*Session, error) {
	subject, err := membership.LoadIdentity()
	if err != nil {
		return nil, err
	}
	options.Transport.MaxOutboundCount = cmp.Or(options.Transport.MaxOutboundCount, defaultMaxOutboundCount)
	s := &Session{self: subject.Caller, archive: membership.GetArchive()}
	s.table = directory.NewTable(s.archive)
	s.cache = openCache(options.CacheDirectory, subject.GetArchiveFingerprint(), s.table)
	s.host = eventloop.NewHost(eventloop.HostConfig{Identity: subject, Table: s.table, Options: options.Transport})
	s.router = routing.New(s.host.Reactor, s.table)
	s.refresher = newRefresher(s.host, s.table, membership.Contacts, s.cache.saveChanges)
	if err := s.Refresh(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close fails the pending calls and closes every connection.
func (s *Session) Close() {
	s.closeOnce.Do(func() {
		s.host.Close()
		s.cache.flushChanges()
	})
}

// GetSelf returns the ID and role of the credentials.
func (s *Session) GetSelf() protocol.Caller { return s.self }

// GetArchive returns the archive's parameters.
func (s *Session) GetArchive() directory.Archive { return s.archive }

// GetStatistics returns the counters of the connections.
func (s *Session) GetStatistics() transport.Statistics { return s.host.Endpoint.GetStatistics() }

// GetApplied returns the highest position that a reply from the group has reported.
func (s *Session) GetApplied(group protocol.GroupID) (position protocol.Position) {
	s.host.Run(func() { position = s.router.GetApplied(group) })
	return position
}

// GetLeader returns the last known leader of a group, or zero.
func (s *Session) GetLeader(group protocol.GroupID) (leader protocol.PeerID) {
	s.host.Run(func() { leader = s.router.GetLeader(group) })
	return leader
}

// AccessTable runs access with exclusive use of the directory, which it may modify. access must not
// block, call the Session or retain the table. After Close it does not run.
func (s *Session) AccessTable(access func(*directory.Table)) {
	s.host.Run(func() { access(s.table) })
}

// Refresh pulls the directory from the first peer that answers, in an exchange that starts after the call.
func (s *Session) Refresh(ctx context.Context) error {
	return s.awaitCompletion(ctx, s.refresher.refreshNow)
}

// Synchronize exchanges the directory with one peer. An administrator's exchange also pushes
// the orders that AccessTable has merged; success means that the peer has them.
func (s *Session) Synchronize(ctx context.Context, peer protocol.PeerID) error {
	return s.awaitCompletion(ctx, func(done func(error)) { directory.Synchronize(s.host.Reactor, s.table, peer, done) })
}

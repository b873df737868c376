// Package session is a client's connection to an archive. It offers blocking
// calls on top of the event core, and keeps the contacts for the next session on disk.
package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/core/directory"
	"custody/internal/core/routing"
	"custody/internal/network/eventloop"
	"custody/internal/network/fanout"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// defaultMaxOutboundCount keeps the leaders of 1,024 groups and the holders of recent reads connected.
const defaultMaxOutboundCount = 4096

// Options configures a Session. The zero value selects the defaults.
type Options struct {
	Transport transport.Options // MaxOutboundCount defaults to 4,096.
	// CacheDirectory holds the learned contacts, or an administrator's directory. It defaults to "custody" under os.UserCacheDir.
	CacheDirectory string
	Keyrings       []*sealing.Keyring // Those of the profile.
}

// Session is safe for concurrent use.
type Session struct {
	self      protocol.Caller
	identity  *identity.Identity
	archive   directory.Archive
	host      *eventloop.Host
	table     *directory.Table
	router    *routing.Router
	cache     *cache
	pacer     *fanout.Pacer
	closeOnce sync.Once

	lifetime    context.Context // Ends with Close.
	endLifetime context.CancelFunc

	firstComparison chan error

	collections        sealing.Collections
	grantKey           sealing.GrantKey
	collectionRevision int // That of the table which collections reflects.
}

// Open returns once it has compared the views of several contacts, or of peers that an earlier Session
// knew. ctx bounds only that. The error has CodeUnreachable, or CodeDenied if the credentials were refused.
func Open(ctx context.Context, membership *profile.Membership, options Options) (*Session, error) {
	s, err := Start(membership, options)
	if err != nil {
		return nil, err
	}
	if err := s.awaitFirstComparison(ctx); err != nil {
		s.Close()
		return nil, s.explainConnectionError(err)
	}
	return s, nil
}

// Start begins the first comparison of views. Calls may follow at once: no answer is accepted before a comparison has succeeded.
func Start(membership *profile.Membership, options Options) (*Session, error) {
	subject, err := membership.LoadIdentity()
	if err != nil {
		return nil, err
	}
	options.Transport.MaxOutboundCount = cmp.Or(options.Transport.MaxOutboundCount, defaultMaxOutboundCount)
	s := &Session{self: subject.Caller, identity: subject, archive: membership.GetArchive()}
	_, privateKey, err := membership.Credentials.ParseKeyPair()
	if err := cmp.Or(err, s.collections.Update(options.Keyrings, nil)); err != nil {
		return nil, err
	}
	s.grantKey, s.collections.Refresh = sealing.NewGrantKey(privateKey), s.refreshGrants
	s.pacer = fanout.NewPacer(linkProber{s})
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.table = directory.NewTable(s.archive)
	isAdministrator := s.self.Role == protocol.RoleAdministrator
	s.cache = openCache(options.CacheDirectory, subject.GetArchiveFingerprint(), s.table, isAdministrator)
	config := routing.ClientConfig{LearnedContacts: s.cache.loadContacts(s.self.ID), IsAdministrator: isAdministrator}
	for _, contact := range membership.Contacts {
		config.ProfileContacts = append(config.ProfileContacts, routing.Contact(contact))
	}
	s.host = eventloop.NewHost(eventloop.HostConfig{Identity: subject, Table: s.table, Options: options.Transport})
	config.OverrideAddress, config.SaveContacts = s.host.OverrideAddress, func(learned []protocol.PeerRecord) {
		s.cache.saveContacts(learned)
		s.updateCollections()
	}
	config.GetReceivedByteCount = func() uint64 { return s.GetStatistics().ReceivedByteCount }
	s.router = routing.NewClient(s.host.Reactor, s.table, config)
	s.firstComparison = make(chan error, 1)
	s.startFirstComparison(membership.StableContacts)
	return s, nil
}

// AwaitConnection waits for the comparison that Start began, and repeats it until ctx ends while no contact is reachable.
// It closes the Session if it fails. Call it at most once.
func (s *Session) AwaitConnection(ctx context.Context) error {
	err := s.awaitFirstComparison(ctx)
	for protocol.GetCode(err) == protocol.CodeUnreachable && !errors.Is(err, errClosed) && ctx.Err() == nil {
		previousErr := err
		if err = s.awaitCompletion(ctx, s.router.RefreshSoon); err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w (%w)", previousErr, ctx.Err())
		}
	}
	if err != nil {
		s.Close()
	}
	return s.explainConnectionError(err)
}

func (s *Session) awaitFirstComparison(ctx context.Context) (err error) {
	firstComparison := s.firstComparison
	if ctx.Err() != nil {
		firstComparison = nil // A select chooses at random among ready cases.
	}
	select {
	case err = <-firstComparison:
	case <-ctx.Done():
		err = fmt.Errorf("%w: %w", newDirectoryTimeoutError(), ctx.Err())
	case <-s.host.GetStopSignal():
		err = errClosed
	}
	return err
}

// Close fails the pending calls and closes every connection.
func (s *Session) Close() {
	s.closeOnce.Do(func() {
		s.endLifetime()
		s.host.Close()
		s.cache.flushChanges()
	})
}

// GetSelf returns the ID and role of the credentials.
func (s *Session) GetSelf() protocol.Caller { return s.self }

// DescribeCertificate returns the content of the certificate in use.
func (s *Session) DescribeCertificate() identity.Description { return s.identity.GetDescription() }

// RenewCertificate presents a renewal of the session's PEM certificate from now on. It does nothing for the current one.
func (s *Session) RenewCertificate(certificate string) error {
	previous := s.identity.GetCertificate()
	if err := s.identity.ReplaceCertificate(certificate); err != nil || s.identity.GetCertificate() == previous {
		return err
	}
	// The other side of each open connection knows only the previous certificate.
	s.host.Endpoint.DrainConnections()
	s.host.Endpoint.Flush()
	return nil
}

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

// AccessTable runs access with exclusive use of the directory, which it may modify. Only an administrator's is complete.
// access must not block, call the Session or retain the table. After Close it does not run.
func (s *Session) AccessTable(access func(*directory.Table)) {
	s.host.Run(func() { access(s.table) })
}

// Refresh compares several peers' views, starting after the call. An administrator also pulls the directory.
func (s *Session) Refresh(ctx context.Context) error {
	return s.awaitCompletion(ctx, s.router.RefreshNow)
}

// Synchronize exchanges the directory with one peer. An administrator's exchange also pushes
// the orders that AccessTable has merged; success means that the peer has them.
func (s *Session) Synchronize(ctx context.Context, peer protocol.PeerID) error {
	return s.awaitCompletion(ctx, func(done func(error)) { directory.Synchronize(s.host.Reactor, s.table, peer, done) })
}

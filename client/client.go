package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"custody/internal/access/evidence"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/core/operation"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 30 * time.Second

// maxTimeout keeps the deadlines that follow from Options.Timeout from overflowing.
const maxTimeout = 365 * 24 * time.Hour

// holderCacheSize is the number of objects whose holder a Client caches.
const holderCacheSize = 1 << 18

// Options are the optional parameters of a Client.
type Options struct {
	// Timeout limits the time for which an operation retries without progress. The default is DefaultTimeout.
	// A store that busy receivers refuse retries for up to five times as long.
	// A transfer may take longer while its bytes are moving; use a context to limit the total time.
	Timeout time.Duration
	// SpoolDirectory holds the encrypted temporary files of large stores. The default is os.TempDir().
	SpoolDirectory string
	// ReportWarning, if not nil, is told of what fails no call, such as a record that a listing omits because its name is forged,
	// and once of an archive that protects no write (ErrNoParity). It may run concurrently.
	ReportWarning func(message string)
	// GetPassphrase is called by Open if the profile has a passphrase.
	GetPassphrase func() (string, error)
}

// Client is a connection to an archive.
type Client struct {
	options     Options
	session     *session.Session
	ownsSession bool
	profile     *profile.Profile // Nil unless ownsSession.
	keys        *sealing.Keychain
	evidence    *evidence.Archive
	groupCount  int
	operations  *operation.Client // May be used only inside the events of session.
	downloads   downloadTable

	readAdmission readAdmission
	link          linkMonitor
	windows       downloadWindows
	sentChunks    *chunkWindow

	protectionBatcher protectionBatcher
	waivedProtection  atomic.Pointer[error]
	connected         chan struct{} // Closed once the client has the archive's settings.

	lifetime    context.Context // Ends when the client or its session is closed.
	endLifetime context.CancelFunc
}

// Open connects to the archive that a profile file describes. ctx governs only this call.
func Open(ctx context.Context, profilePath string, options Options) (*Client, error) {
	c, err := startClient(profilePath, options)
	if err != nil {
		return nil, wrapError("open", profilePath, err)
	}
	if err := c.awaitConnection(ctx); err != nil {
		return nil, wrapError("open", profilePath, err)
	}
	return c, nil
}

// OpenAndRun is Open, run and Close, except that run begins while the client is still connecting. That saves a first Get a round trip.
// If connecting fails, so do the calls of run, and the result is the error of Open.
func OpenAndRun(ctx context.Context, profilePath string, options Options, run func(*Client) error) error {
	c, err := startClient(profilePath, options)
	if err != nil {
		return wrapError("open", profilePath, err)
	}
	defer c.Close()
	// No call may use a key that the peers have yet to confirm, and an administrator gets the keys of the collections from them.
	if !c.profile.HasSignedKeyCheck() || c.session.GetSelf().Role == protocol.RoleAdministrator {
		if err := c.awaitConnection(ctx); err != nil {
			return wrapError("open", profilePath, err)
		}
		return run(c)
	}
	connected := make(chan error, 1)
	ctx, stopConnecting := context.WithCancel(ctx)
	defer stopConnecting()
	go func() { connected <- wrapError("open", profilePath, c.awaitConnection(ctx)) }()
	if err := run(c); err != nil {
		return cmp.Or(<-connected, err)
	}
	stopConnecting() // Only a failure that run could have met counts.
	if err := <-connected; !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func startClient(profilePath string, options Options) (*Client, error) {
	loaded, err := profile.LoadProtected(profilePath, options.GetPassphrase)
	if err != nil {
		return nil, classifyProfileError(err)
	}
	connection, err := session.Start(&loaded.Membership, session.Options{Keyrings: loaded.ListKeyrings()})
	if err != nil {
		return nil, err
	}
	c, err := newClient(connection, loaded.SealingKey, options)
	if err != nil {
		connection.Close()
		return nil, classifyProfileError(err)
	}
	c.ownsSession, c.profile = true, loaded
	return c, nil
}

// awaitConnection closes the client if it fails.
func (c *Client) awaitConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	if err := c.session.AwaitConnection(ctx); err != nil {
		return err
	}
	err := c.session.VerifyProfile(ctx, c.profile)
	if err != nil {
		c.session.Close()
		return err
	}
	close(c.connected)
	return nil
}

func classifyProfileError(err error) error {
	if GetCode(err) == CodeDenied {
		return err
	}
	return classifyError(CodeInvalid, err, "the profile is not usable")
}

// NewFromSession returns a Client that shares an open session, which Close leaves open.
// It serves the commands of this module; other programs use Open.
func NewFromSession(connection *session.Session, sealingKey []byte, options Options) (*Client, error) {
	c, err := newClient(connection, sealingKey, options)
	if err == nil {
		close(c.connected)
	}
	return c, err
}

func newClient(connection *session.Session, sealingKey []byte, options Options) (*Client, error) {
	keys, err := sealing.NewKeychain(sealingKey, connection.GetCollections())
	if err != nil {
		return nil, err
	}
	options.Timeout = min(cmp.Or(options.Timeout, DefaultTimeout), maxTimeout)
	groupCount := connection.GetArchive().GroupCount
	c := &Client{options: options, session: connection, keys: keys, groupCount: groupCount, readAdmission: newReadAdmission(), connected: make(chan struct{})}
	c.evidence = evidence.NewArchive(connection.GetIdentity().GetTrustAnchor())
	c.link.getReceivedByteCount = func() uint64 { return connection.GetStatistics().ReceivedByteCount }
	c.windows, c.sentChunks = newDownloadWindows(c.link.getReceivedByteCount), newChunkWindow()
	config := operation.Config{Uploader: uploader{c}, Role: connection.GetSelf().Role, WriteTimeout: options.Timeout, HolderCacheSize: holderCacheSize}
	config.Collections = connection.GetSelf().Collections
	config.Reactor, config.Table, config.Router = connection.GetCore()
	c.operations = operation.NewClient(config)
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	go c.watchSession()
	return c, nil
}

// watchSession samples the link until the client or its session is closed.
func (c *Client) watchSession() {
	for {
		select {
		case <-time.After(idleCheckInterval):
			c.link.sampleSilence()
		case <-c.session.GetStopSignal():
			c.endLifetime()
			return
		case <-c.lifetime.Done():
			return
		}
	}
}

func (c *Client) reportWarning(format string, arguments ...any) {
	if c.options.ReportWarning != nil {
		c.options.ReportWarning(fmt.Sprintf(format, arguments...))
	}
}

// Close ends the running stores and closes the connections that Open made. It always returns nil.
func (c *Client) Close() error {
	c.endLifetime()
	if c.ownsSession {
		c.session.Close()
	}
	return nil
}

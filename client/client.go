package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/network/session"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 30 * time.Second

// Options are the optional parameters of a Client.
type Options struct {
	// Timeout limits the time for which an operation retries without progress. The default is DefaultTimeout.
	// A transfer may take longer while its bytes are moving; use a context to limit the total time.
	Timeout time.Duration
	// SpoolDirectory holds the encrypted temporary files of large stores. The default is os.TempDir().
	SpoolDirectory string
}

// Client is a connection to an archive.
type Client struct {
	options     Options
	session     *session.Session
	ownsSession bool
	keys        *sealing.Keys
	groupCount  int
	holders     *holderCache
	writeQueues []writeQueue // One per group.
	suspects    suspectList
	reads       readLimiter
	pings       singleflight.Group

	lifetime    context.Context // Ends at Close.
	endLifetime context.CancelFunc
}

// Open connects to the archive that a profile file describes. ctx governs only this call.
func Open(ctx context.Context, profilePath string, options Options) (*Client, error) {
	loaded, err := profile.Load(profilePath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.Timeout, DefaultTimeout))
	defer cancel()
	connection, err := session.Open(ctx, loaded)
	if err != nil {
		return nil, wrapError("open", profilePath, err)
	}
	c, err := NewFromSession(connection, loaded.SealingKey, options)
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("profile %s: %w", profilePath, err)
	}
	c.ownsSession = true
	return c, nil
}

// NewFromSession returns a Client that shares an open session, which Close leaves open.
// It serves the commands of this module; other programs use Open.
func NewFromSession(connection *session.Session, sealingKey []byte, options Options) (*Client, error) {
	keys, err := sealing.NewKeys(sealingKey)
	if err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	groupCount := connection.GetArchive().GroupCount
	c := &Client{
		options: options, session: connection, keys: keys, groupCount: groupCount,
		holders: newHolderCache(), writeQueues: make([]writeQueue, groupCount),
		reads: readLimiter{queues: map[readDestination]*readQueue{}},
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	return c, nil
}

// Close ends the running stores and closes the connections that Open made. It always returns nil.
func (c *Client) Close() error {
	c.endLifetime()
	if c.ownsSession {
		c.session.Close()
	}
	return nil
}

package testcluster

import (
	"context"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/test/testassert"
)

// DisconnectAdmin closes Admin until reconnect replaces it by one with an empty cache. An open Admin periodically exchanges
// its orders with a running peer, and so carries them between the sides of a split that a test makes by killing peers in turn.
func (c *Cluster) DisconnectAdmin() (reconnect func()) {
	c.Admin.Close()
	return func() {
		c.t.Helper()
		operator := testassert.RequireValue(profile.Load(c.GetAdminProfilePath()))
		options := admin.Options{CacheDirectory: c.t.TempDir()}
		c.WaitUntil("the administrator connects", func(ctx context.Context) error {
			opened, err := admin.Open(ctx, operator, options)
			if err == nil {
				c.Admin = opened
			}
			return err
		})
	}
}

package client

import (
	"context"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// UsesParity reports whether the archive protects documents by parity, according to the peers that the client has last asked.
// Inside OpenAndRun it waits for the connection.
func (c *Client) UsesParity() bool {
	_, _ = awaitValue(c.lifetime, c, c.connected) // Without a connection every call fails.
	return c.getSettings().UsesParity()
}

func (c *Client) getSettings() (settings directory.Settings) {
	_, table, _ := c.session.GetCore()
	c.session.RunEvent(func() { settings = table.Orders.GetSettings() })
	return settings
}

// fetchSettings returns settings without parity only if the leader of the object's group agrees.
// The client may have no view yet, one from before parity=on, or only those of peers whose release lacks HasParityFormat.
func (c *Client) fetchSettings(ctx context.Context, object ObjectID) (directory.Settings, error) {
	if _, err := awaitValue(ctx, c, c.connected); err != nil {
		return directory.Settings{}, err
	}
	if settings := c.getSettings(); settings.UsesParity() {
		return settings, nil
	}
	view, err := callLeader[*protocol.View](ctx, c, object.GetGroup(c.groupCount), &protocol.GetView{OmitsContacts: true}, &protocol.GetRecord{Object: object})
	if err != nil || !view.HasParityFormat {
		return c.getSettings(), err
	}
	settings := directory.GetViewSettings(view)
	if c.session.GetSelf().Role != protocol.RoleAdministrator { // Its table follows from the orders alone.
		c.session.AccessTable(func(table *directory.Table) { table.Orders.SetSettings(settings) })
	}
	return settings, nil
}

package ledger

import "custody/internal/protocol"

// objectCursor looks up the objects of one request. A batch keeps its order from one
// handoff to the next, so the object that followed last time usually saves a search of the tree.
type objectCursor struct {
	ledger   *Ledger
	previous *object
}

// findObject returns the same result as Ledger.findObject.
func (c *objectCursor) findObject(id protocol.ObjectID) *object {
	if c.previous == nil {
		c.previous = c.ledger.findObject(id)
		return c.previous
	}
	// A removed object has no holder.
	if hint := c.previous.successor; hint == nil || hint.Label.Object != id || hint.GetHolder() == 0 {
		c.previous.successor = c.ledger.findObject(id)
	}
	c.previous = c.previous.successor
	return c.previous
}

package ledger

import "custody/internal/protocol"

// objectCursor looks up the objects of one request. A batch keeps its order from one
// handoff to the next, so the object that followed last time usually saves a search of the tree.
type objectCursor struct {
	ledger   *Ledger
	previous *object
}

// findObject returns nil if id has no record. The caller must not change the replicated fields of the result.
func (c *objectCursor) findObject(id protocol.ObjectID) *object {
	l := c.ledger
	if c.previous == nil {
		c.previous = l.getObject(l.findIndex(id))
		return c.previous
	}
	if hint := l.getObject(c.previous.successor); hint == nil || hint.Label.Object != id || hint.history == 0 {
		c.previous.successor = l.findIndex(id)
	}
	c.previous = l.getObject(c.previous.successor)
	return c.previous
}

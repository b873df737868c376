package records

import "custody/internal/protocol"

// Cursor looks up the objects of one request. A batch keeps its order from one
// handoff to the next, so the object that followed last time usually saves a search of the tree.
type Cursor struct {
	table    *Table
	previous *Object
}

// NewCursor returns a cursor that is valid until the next RemoveObject.
func (t *Table) NewCursor() Cursor { return Cursor{table: t} }

// FindObject returns nil if id has no record. The caller must not change the replicated fields of the result.
func (c *Cursor) FindObject(id protocol.ObjectID) *Object {
	t := c.table
	if c.previous == nil {
		c.previous = t.GetObject(t.FindIndex(id))
		return c.previous
	}
	if hint := t.GetObject(c.previous.successor); hint == nil || hint.Label.Object != id || hint.history == 0 {
		c.previous.successor = t.FindIndex(id)
	}
	c.previous = t.GetObject(c.previous.successor)
	return c.previous
}

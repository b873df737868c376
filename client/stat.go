package client

import (
	"cmp"
	"context"
	"io"

	"custody/internal/protocol"
)

// Stat returns the majority-confirmed record of a document, and asks the holder about its copy.
// If that fails, it asks the holders of the shards.
// A document that cannot be read is no error: its record has a Damage. It is an error if ctx ends, or the link fails, before the holder's state is known.
func (c *Client) Stat(ctx context.Context, name string) (Record, error) {
	record, err := c.StatRecord(ctx, name)
	if err != nil {
		return record, err
	}
	checker := c.newRecordChecker(ctx, &record)
	checker.CheckRecords([]*Record{&record})
	if err := cmp.Or(c.checkActive(ctx), checker.getLinkError()); err != nil && record.Damage == CodeHolderUnreachable {
		return Record{}, wrapError("stat", name, err)
	}
	return record, nil
}

// StatRecord is Stat without the holder. Damage is only what the witnesses have recorded, so CodeOK proves nothing.
func (c *Client) StatRecord(ctx context.Context, name string) (Record, error) {
	if err := c.checkAccess(name); err != nil {
		return Record{}, wrapError("stat", name, err)
	}
	record, err := c.statTarget(ctx, c.resolveName(name))
	return record, wrapError("stat", name, err)
}

// HasRecord reports whether a document of name is recorded. Unlike StatRecord, it also serves the depositor of a collection.
func (c *Client) HasRecord(ctx context.Context, name string) (bool, error) {
	err := c.checkAccess(name)
	if err == nil {
		_, err = c.fetchRecord(ctx, c.resolveName(name))
	}
	if GetCode(err) == CodeNotFound {
		return false, nil
	}
	return err == nil, wrapError("stat", name, err)
}

// History returns the latest custody epochs of a document, oldest first. It omits those from before a recovery of its group, whose numbers are lost.
func (c *Client) History(ctx context.Context, name string) ([]Tenure, error) {
	if err := c.checkAccess(name); err != nil {
		return nil, wrapError("history", name, err)
	}
	record, err := c.fetchRecord(ctx, c.resolveName(name))
	if err != nil {
		return nil, wrapError("history", name, err)
	}
	return listTenures(record), nil
}

func listTenures(record *protocol.Record) (tenures []Tenure) {
	for age := min(len(record.History), int(record.Epoch%protocol.EpochsPerGeneration)) - 1; age >= 0; age-- {
		if tenure := record.History[age]; tenure.Holder != 0 {
			tenures = append(tenures, Tenure{record.Epoch - uint64(age), tenure.Holder, tenure.CommittedAt.GetTime()})
		}
	}
	return tenures
}

// MatchContents reports whether source has exactly the contents that info describes, without network access.
func (c *Client) MatchContents(info Info, source io.Reader) (bool, error) {
	buffer := acquireCopyBuffer()
	defer copyBuffers.Put(buffer)
	fingerprint, err := c.keys.SelectByName(info.Name).ComputeFingerprint(source, buffer[:])
	return err == nil && fingerprint == info.Fingerprint, wrapError("compare", info.Name, err)
}

func (c *Client) fetchRecord(ctx context.Context, object target) (*protocol.Record, error) {
	record, err := callGroup[*protocol.Record](ctx, c, object.group, &protocol.GetRecord{Object: object.id}, c.options.Timeout)
	if err != nil {
		return nil, c.explainAbsence(ctx, object, err)
	}
	c.session.RunEvent(func() { c.operations.SuggestHolder(object.id, record.GetHolder()) })
	return record, c.checkSealedName(object, record.Name)
}

func (c *Client) statTarget(ctx context.Context, object target) (Record, error) {
	if c.IsWriteOnly() {
		return Record{}, errWriteOnly
	}
	record, err := c.fetchRecord(ctx, object)
	if err != nil {
		return Record{}, err
	}
	if len(record.Attributes) == 0 {
		return Record{}, protocol.NewError(CodeUnrecovered, "group %d was rebuilt and has not restored the attributes", object.group)
	}
	return c.describeRecord(object.name, record)
}

// describeRecord is openRecord for a report, in which malformed attributes are the Damage of their document.
// The object ID follows from name and the same keys, so a wrong key cannot be their cause.
func (c *Client) describeRecord(name string, record *protocol.Record) (Record, error) {
	opened, err := c.openRecord(name, record)
	if GetCode(err) != CodeCorrupt || len(record.Attributes) == 0 {
		return opened, err
	}
	opened.Damage, opened.CopyDamage, opened.hasMalformedAttributes, opened.ModifiedAt = CodeCorrupt, CodeOK, true, opened.HeldSince
	return opened, nil
}

// openRecord decrypts the attributes of a record whose name is known.
func (c *Client) openRecord(name string, record *protocol.Record) (Record, error) {
	opened := c.describeCustody(name, record)
	var err error
	opened.Attributes, err = c.keys.SelectByID(opened.ObjectID).OpenAttributes(opened.ObjectID, record.Attributes)
	return opened, err
}

// describeCustody is openRecord without the attributes.
func (c *Client) describeCustody(name string, record *protocol.Record) Record {
	label := record.Label
	opened := Record{
		Info:       Info{Name: name, ObjectID: label.Object, Version: label.Version},
		Group:      label.Object.GetGroup(c.groupCount),
		Epoch:      record.Epoch,
		Holder:     record.GetHolder(),
		TransferID: label.Transfer,
		HeldSince:  record.HeldSince.GetTime(),
		Damage:     record.Damage,

		IsProtected: record.IsProtected,
		isDecodable: record.IsDecodable,
	}
	if record.IsDecodable {
		opened.markDecodable()
	}
	return opened
}

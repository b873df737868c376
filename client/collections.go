package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

var errWriteOnly = protocol.NewError(CodeDenied, "the profile is that of a collection's depositor, which can add documents, but neither read nor list them")

// IsWriteOnly reports whether the profile is that of a collection's depositor, which can neither read nor list.
func (c *Client) IsWriteOnly() bool { return c.session.GetSelf().IsWriteOnly() }

// isCollection reports whether name is in a collection whose keys the profile has.
func (c *Client) isCollection(name string) bool {
	return c.keys.SelectByName(name).GetCollection() != protocol.NoCollection
}

// checkBucket refuses an invalid name, and one for which the profile has no keys.
func (c *Client) checkBucket(bucket string) error {
	return cmp.Or(checkBucketName(bucket), c.keys.SelectByName(bucket).CheckAccess())
}

// checkListing refuses a prefix outside the profile's scope, and returns the collections that its listing omits.
func (c *Client) checkListing(prefix string) (omitted []string, err error) {
	accessible, withheld := c.keys.ListCollectionNames()
	hasPrefix := func(name string) bool { return strings.HasPrefix(name, prefix) }
	omitted = slices.DeleteFunc(withheld, func(name string) bool { return !hasPrefix(name) })
	switch {
	case c.IsWriteOnly():
		return nil, errWriteOnly
	case len(omitted) > 0 && c.session.GetSelf().Role == protocol.RoleAdministrator: // Its listings cover the whole archive.
		return nil, fmt.Errorf("collection %q: %w", omitted[0], c.keys.SelectByName(omitted[0]).CheckAccess())
	case slices.ContainsFunc(accessible, hasPrefix):
		return omitted, nil
	default:
		return omitted, c.keys.SelectByName(prefix).CheckAccess()
	}
}

// finishListing repeats checkListing, because a comparison of views may have revealed a collection meanwhile.
func (c *Client) finishListing(prefix string) error {
	omitted, err := c.checkListing(prefix)
	if err == nil && len(omitted) > 0 && c.options.ReportWarning != nil {
		c.options.ReportWarning(fmt.Sprintf("the listing omits the collections %q, to which this profile has no access", omitted))
	}
	return err
}

var errLateKeys = protocol.NewError(protocol.CodeNameReserved, "the bucket is a collection whose keys the client did not have yet: repeat the request")

// explainAbsence replaces CodeNotFound by any error of checkAbsence.
func (c *Client) explainAbsence(ctx context.Context, object target, err error) error {
	if GetCode(err) != CodeNotFound {
		return err
	}
	return cmp.Or(c.checkAbsence(ctx, object), err)
}

// checkAbsence fails if an absent object has its ID from the archive's keys, although its name belongs to a collection.
// It asks the group only if an answer has shown a collection that the client does not know.
func (c *Client) checkAbsence(ctx context.Context, object target) (err error) {
	archiveKeys := c.keys.GetArchiveKeys()
	if object.id.GetCollection() != protocol.NoCollection || archiveKeys.GetObjectID(object.name) != object.id {
		return nil
	}
	if c.session.MayLackCollection() {
		probe := protocol.NewMajorityProbe()
		probe.Prefix = archiveKeys.SealName(sealing.GetBucket(object.name))
		_, err = callGroup[*protocol.RecordPage](ctx, c, object.group, probe, c.options.Timeout)
		c.fetchLateKeys(ctx, err)
	}
	if keys := c.keys.SelectByName(object.name); keys != archiveKeys {
		return cmp.Or(keys.CheckAccess(), error(errLateKeys))
	}
	return err
}

// fetchLateKeys lets the repetition of a request succeed that has failed with err for lack of a new collection's keys.
func (c *Client) fetchLateKeys(ctx context.Context, err error) {
	if GetCode(err) == protocol.CodeNameReserved {
		_ = c.refreshView(ctx) // The periodic comparison of views has the same effect.
	}
}

func (c *Client) refreshView(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	return c.session.Refresh(ctx)
}

// checkSealedName tells apart two names of a collection that have one ID. sealed is empty if it is unknown.
func (c *Client) checkSealedName(object target, sealed protocol.SealedName) error {
	if expected := c.sealAmbiguousName(object); len(expected) > 0 && len(sealed) > 0 && !bytes.Equal(sealed, expected) {
		return protocol.NewError(CodeNotFound, "the document does not exist")
	}
	return nil
}

// sealAmbiguousName returns nil unless object is a name of a collection.
func (c *Client) sealAmbiguousName(object target) protocol.SealedName {
	if object.id.GetCollection() == protocol.NoCollection || c.GetObjectID(object.name) != object.id {
		return nil
	}
	return c.keys.SelectByID(object.id).SealName(object.name)
}

// compareDeposit is compareExisting for a profile that cannot read. The record shows that the contents are equal, and the holder that it has the copy.
func (w *write) compareDeposit(ctx context.Context) {
	c, object := w.client, w.client.resolveName(w.info.Name)
	sealed, err := c.fetchRecord(ctx, object)
	if GetCode(err) == CodeNotFound { // It was deleted after the denial, which stands.
		return
	} else if err != nil {
		w.err = classifyError(GetCode(err), err, "the document exists, and cannot be compared")
		return
	}
	if !c.keys.SelectByID(object.id).MatchDepositTag(object.id, w.info.Attributes, protocol.GetDepositTag(sealed.Attributes)) {
		return
	}
	record := Record{Info: w.info, Group: object.group, Holder: sealed.GetHolder(), TransferID: sealed.Label.Transfer, Damage: sealed.Damage}
	record.Version = sealed.Label.Version
	record.Link, _ = protocol.CutManifestLink(sealed.Attributes)
	c.newRecordChecker(ctx, &record).CheckRecords([]*Record{&record})
	w.info, w.err = record.Info, nil
	if record.Damage != CodeOK {
		w.err = protocol.NewError(record.Damage, "the document exists, and its copy cannot be confirmed: %s", record.Damage)
	}
}

package client

import (
	"cmp"
	"context"

	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// DeleteOptions are the optional parameters of Delete.
type DeleteOptions struct {
	Precondition Precondition
	// Token makes a repetition of this Delete apply at most once.
	Token *Token
	// IgnoreAbsence makes Delete succeed if there is no document. For the Token, such a call was applied.
	IgnoreAbsence bool
}

// Delete removes a document, and returns ErrNotFound if there is none. It does not
// need the holder, which wipes its copy as soon as it can reach the witnesses.
func (c *Client) Delete(ctx context.Context, name string, options DeleteOptions) error {
	if err := c.checkAccess(name); err != nil {
		return wrapError("delete", name, err)
	}
	return wrapError("delete", name, c.deleteObject(ctx, c.resolveName(name), options))
}

// DeleteByID is Delete for an object whose name is unknown, such as one whose header a recovery could not read.
func (c *Client) DeleteByID(ctx context.Context, id ObjectID, options DeleteOptions) error {
	if id.IsChunk() { // The group's refusal of a command would leave its outcome unknown.
		return wrapError("delete", id.String(), protocol.NewError(CodeInvalid, "the object is a chunk, which only the delete of its document removes"))
	}
	object := target{name: id.String(), id: id, group: id.GetGroup(c.groupCount)}
	return wrapError("delete", object.name, c.deleteObject(ctx, object, options))
}

func (c *Client) deleteObject(ctx context.Context, object target, options DeleteOptions) error {
	token, err := lockToken(ctx, options.Token, object.name)
	if err != nil {
		return err
	}
	defer token.releaseLock()
	if token.deletion == nil || token.deletion.Object != object.id { // An earlier call may have lacked the keys of a new collection.
		token.deletion = &operation.Deletion{Object: object.id, Name: c.sealAmbiguousName(object), Key: token.deriveKey(object.id, deletionDomain)}
	}
	if !token.deletion.IsSent() {
		if err := c.checkActive(ctx); err != nil {
			return err
		}
	}
	token.deletion.Precondition, token.deletion.IgnoresAbsence = options.Precondition.value, options.IgnoreAbsence
	err = addContextError(ctx, c.runDeletion(ctx, token.deletion))
	if GetCode(err) != CodeNotFound && (err != nil || !options.IgnoreAbsence) {
		return err
	}
	return cmp.Or(c.checkAbsence(ctx, object), err)
}

func (c *Client) runDeletion(ctx context.Context, deletion *operation.Deletion) error {
	results := make(chan error, 1)
	var cancel func()
	c.session.RunEvent(func() {
		cancel = c.operations.StartDeletion(deletion, c.getTimeout(ctx), func(err error) { results <- err })
	})
	result, err := awaitValue(ctx, c, results)
	switch {
	case err == nil:
		return result
	case c.session.RunEvent(cancel):
		return <-results
	default:
		return deletion.GetResult(err)
	}
}

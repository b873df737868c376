package client

import (
	"context"

	"custody/internal/protocol"
)

// DeleteOptions are the optional parameters of Delete.
type DeleteOptions struct {
	Precondition Precondition
	// Token makes a repetition of this Delete apply at most once.
	Token *Token
}

// deletion is a delete command that may have reached the group.
type deletion struct {
	command *protocol.Delete
	outcome *protocol.Outcome // Nil until the group replies.
}

// Delete removes a document, and returns ErrNotFound if there is none. It does not
// need the holder, which wipes its copy as soon as it can reach the witnesses.
func (c *Client) Delete(ctx context.Context, name string, options DeleteOptions) error {
	if err := checkName(name); err != nil {
		return wrapError("delete", name, err)
	}
	return wrapError("delete", name, c.deleteObject(ctx, c.resolveName(name), options))
}

func (c *Client) deleteObject(ctx context.Context, object target, options DeleteOptions) error {
	token := options.Token
	if token == nil {
		token = NewToken()
	}
	if err := token.acquireLock(ctx, object.name); err != nil {
		return err
	}
	defer token.releaseLock()
	isRepeated := token.deletion != nil
	if !isRepeated {
		command, err := c.prepareDeletion(ctx, object, options.Precondition.value, token)
		if err != nil {
			return err
		}
		token.deletion = &deletion{command: command}
	}
	pending := token.deletion
	if pending.outcome == nil {
		outcome, err := callGroup[*protocol.Outcome](ctx, c, object.group, pending.command, c.options.Timeout)
		if err == nil {
			err = checkCodeCount(outcome.Codes, 1)
		}
		switch {
		case GetCode(err) == CodeDenied && !isRepeated:
			token.deletion = nil
			return err
		case err != nil:
			return newUnknownOutcomeError(err)
		}
		pending.outcome = outcome
	}
	return newWriteError(pending.outcome.Codes[0], pending.command.Precondition)
}

// prepareDeletion reads the record first. That refreshes the group's applied position,
// and turns the lack of a majority into a refusal instead of an unknown outcome.
func (c *Client) prepareDeletion(ctx context.Context, object target, precondition protocol.Precondition, token *Token) (*protocol.Delete, error) {
	_, err := c.fetchRecord(ctx, object)
	switch GetCode(err) {
	case CodeOK, CodeUnrecovered:
	case CodeNotFound:
		// With a key, the group may have recorded that an earlier process deleted the object.
		if token.key == "" && precondition.Condition == protocol.ConditionNone {
			return nil, err
		}
	default:
		return nil, err
	}
	writeToken := protocol.WriteToken{Request: token.deriveID(object.id, deletionDomain), Since: c.session.GetApplied(object.group)}
	return &protocol.Delete{Token: writeToken, Object: object.id, Precondition: precondition}, nil
}

func checkCodeCount(codes []Code, expectedCount int) error {
	if len(codes) != expectedCount {
		return protocol.NewError(CodeInternal, "the reply has %d result codes, expected %d", len(codes), expectedCount)
	}
	return nil
}

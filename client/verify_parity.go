package client

import (
	"context"
	"errors"
	"io"

	"custody/internal/core/operation"
	"custody/internal/parity"
	"custody/internal/protocol"
)

// VerifyParity decodes the current version of an object whose Record has IsProtected, from as many parity objects as answer, and checks its digest.
// It makes one attempt, and does not ask the holder. CodeCorrupt means that the stripe is wrong, which it also
// reports to the group. CodeMissing means that the version is in no stripe.
func (c *Client) VerifyParity(ctx context.Context, id ObjectID) (err error) {
	defer func() { err = wrapError("decode", id.String(), addContextError(ctx, err)) }()
	sourceContext, closeSources := context.WithCancel(ctx)
	defer closeSources()
	steps := make(chan readStep, 1)
	c.session.RunEvent(func() {
		options := operation.ReadOptions{Object: id, Timeout: c.getTimeout(ctx), Downloader: &sealedReader{client: c, ctx: sourceContext}}
		c.operations.DecodeFromParity(options, func(decoding *operation.Decoding, err error) { steps <- readStep{decoding: decoding, err: err} })
	})
	step, err := awaitValue(ctx, c, steps)
	if err != nil || step.err != nil {
		return errors.Join(err, step.err)
	}
	body, err := c.openDecodedBody(step.decoding)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = copyPooled(io.Discard, body)
	if _, isSourceError := errors.AsType[*parity.SourceError](err); isSourceError {
		return classifyError(CodeUnreachable, err, "a shard of stripe %s has broken off", step.decoding.Stripe.ID)
	}
	if err != nil {
		report := &protocol.ReportSources{WrongStripes: []protocol.StripeID{step.decoding.Stripe.ID}}
		_, _ = callGroup[*protocol.Done](ctx, c, id.GetGroup(c.groupCount), report, c.options.Timeout) // The finding stands without it.
	}
	return err
}

package operation

import (
	"fmt"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Decoding moves up to eight times the bytes of an ordinary read, so it would deepen an overload. A holder that refuses a read as
// overloaded therefore never causes it. One that answers pings, but sends no reply to the read, does so only within these limits.
const (
	// lateHolderTimeout exceeds an election, for which the holder may be waiting.
	lateHolderTimeout = 5 * time.Second
	// maxLateDecodingCount is the number of such reads that one client decodes at a time.
	maxLateDecodingCount = 2
)

// Downloader opens the data connections of one Read.
type Downloader interface {
	// RequestCopy sends request to peer, and passes the reply to done. The body that follows the header stays with the Downloader.
	RequestCopy(peer protocol.PeerID, request *protocol.ReadRequest, done func(*protocol.ReadHeader, error)) Exchange
	// RequestColumn is RequestCopy for one shard. Several run at once, and each body stays with its Exchange until that is cancelled.
	RequestColumn(peer protocol.PeerID, request *protocol.ColumnRequest, done func(*protocol.ColumnHeader, error)) Exchange
}

// ReadOptions are the parameters of a Read.
type ReadOptions struct {
	Object     protocol.ObjectID
	ViaPeer    protocol.PeerID // If not zero, the only peer to ask.
	Timeout    time.Duration
	Downloader Downloader
	NoWait     bool // Refuse within a second if a witness majority is known to be away, or the holder is and the object cannot be decoded.
}

// Range selects bytes of a sealed object.
type Range struct {
	Offset, Length int64
	Version        protocol.Version // Zero selects the current version.
}

// convertAbsence turns CodeNotFound into ErrVersionReplaced if the range selects a version.
func (s Range) convertAbsence(err error) error {
	if s.Version != 0 && protocol.GetCode(err) == protocol.CodeNotFound {
		return s.newReplacedError()
	}
	return err
}

func (s Range) newReplacedError() error {
	return ClassifyError(protocol.CodeSuperseded, ErrVersionReplaced, "version %d", s.Version)
}

// Read obtains ranges of one object, one at a time. It asks the holder, and starts a decoder beside that request once the
// copy seems unavailable. The first to succeed supplies the range, so a wrong assumption about the holder costs only traffic.
type Read struct {
	client   *Client
	options  ReadOptions
	direct   *holderRead // Its retrier has the deadline of the Read.
	failures sourceFailures
	// copyErr is not nil once the holder has sent wrong bytes. The holder is then asked no more.
	copyErr  error
	decoding *Decoding // The result of the latest Open, or nil if the holder supplied it.

	// The running Open.
	selection Range
	done      func(*protocol.ReadHeader, error) // Nil unless an Open is running.
	decoder   *decoder                          // Nil until the copy seems unavailable.
	lateTimer *reactor.Timer
	isLate    bool // The decoder counts in lateDecodingCount.
	// Each error is nil until its party has failed.
	holderErr, decoderErr error
}

// NewRead returns a Read whose deadline is options.Timeout from now.
func (c *Client) NewRead(options ReadOptions) *Read {
	r := &Read{client: c, options: options}
	r.lateTimer = c.reactor.NewTimer(r.checkLateHolder)
	r.replaceHolderRead(newRetrier(c.reactor, options.Timeout))
	return r
}

func (r *Read) replaceHolderRead(deadline retrier) {
	r.direct = &holderRead{client: r.client, options: r.options, group: r.client.getGroup(r.options.Object), retrier: deadline, onUnavailable: r.considerDecoding}
}

// RenewDeadline restarts the timeout and the backoff. Call it between two Opens, if the consumer has received bytes.
func (r *Read) RenewDeadline(timeout time.Duration) {
	r.direct.retrier = newRetrier(r.client.reactor, timeout)
}

// Open passes to done the header of the bytes of selection. They are the body of the latest RequestCopy, unless GetDecoding is not nil.
// cause is nil, or the reason for which the previous Open must be repeated. The holder is then asked after the backoff.
func (r *Read) Open(selection Range, cause error, done func(*protocol.ReadHeader, error)) {
	previous, direct := r.decoding, r.direct
	r.selection, r.done, r.decoding, r.decoder, r.holderErr, r.decoderErr = selection, done, nil, nil, nil, nil
	if selection.Version == 0 {
		r.copyErr = nil // Another version has another copy.
	} else if previous != nil {
		r.startDecoder([]protocol.StripeLayout{*previous.Stripe})
	}
	if r.copyErr != nil {
		r.handleHolderResult(nil, r.copyErr)
		return
	}
	r.lateTimer.Reset(min(r.client.reactor.ScaleTimeout(lateHolderTimeout), direct.retrier.getRemaining()/2))
	direct.openRange(selection, cause, func(header *protocol.ReadHeader, err error) {
		if r.direct == direct {
			r.handleHolderResult(header, err)
		}
	})
}

// Confirm is Open without bytes: the header has only the Location, which a majority has confirmed.
func (r *Read) Confirm(done func(*protocol.ReadHeader, error)) { r.direct.confirmVersion(done) }

// GetDecoding returns nil unless the latest Open has succeeded by decoding. The caller must then cancel each of its sources.
func (r *Read) GetDecoding() *Decoding { return r.decoding }

// RejectBytes records that the bytes of the latest Open have failed their authentication, so that later ones use other peers.
// It reports whether there may be any.
func (r *Read) RejectBytes(cause error) (mayRetry bool) {
	if r.decoding != nil {
		r.failures.recordWrongBytes(r.decoding)
		r.client.reportWrongStripe(r.direct.group, r.decoding.Stripe.ID)
		return true
	}
	r.copyErr = cause
	return r.isDecodingPossible()
}

// AvoidSource records that the body of a shard has broken off, so that later Opens prefer other shards.
func (r *Read) AvoidSource(shard protocol.ObjectID) { r.failures.recordFailure(shard) }

// Cancel ends a running Open with the error that names the party for which it was waiting. No Open may follow.
func (r *Read) Cancel() {
	r.direct.retrier.deadline = r.client.reactor.GetNow() // No decoder starts after the deadline.
	if r.direct.cancelOpen(); r.done != nil {
		r.decoder.expireDecoding()
	}
}

func (r *Read) isDecodingPossible() bool {
	return r.direct.location.IsStriped && r.options.ViaPeer == 0 && !r.direct.retrier.isExpired()
}

func (r *Read) considerDecoding() {
	if r.decoder == nil && r.isDecodingPossible() {
		r.startDecoder(r.direct.location.StripeHints)
	}
}

func (r *Read) checkLateHolder() {
	switch isOverloaded := protocol.GetCode(r.direct.lastError) == protocol.CodeOverloaded; {
	case r.decoder != nil:
	case isOverloaded || r.direct.state == awaitingGroup || r.client.lateDecodingCount == maxLateDecodingCount:
		r.lateTimer.Reset(probeInterval)
	case r.isDecodingPossible():
		r.isLate = true
		r.client.lateDecodingCount++
		r.startDecoder(nil)
	}
}

func (r *Read) startDecoder(hints []protocol.StripeLayout) {
	r.decoder = r.client.newDecoder(r.options, r.selection, &r.failures, r.direct.retrier.getRemaining(), r.handleDecoderResult)
	r.decoder.startDecoding(hints)
}

func (r *Read) handleHolderResult(header *protocol.ReadHeader, err error) {
	if code := protocol.GetCode(err); code != protocol.CodeHolderUnreachable && !isDamageCode(code) {
		r.finishOpen(header, err)
		return
	}
	r.considerDecoding()
	r.holderErr = err
	if r.decoder == nil || r.decoderErr != nil {
		r.reportFailures()
	}
}

func (r *Read) handleDecoderResult(decoding *Decoding, err error) {
	switch code := protocol.GetCode(err); code {
	case protocol.CodeOK:
		if protocol.GetCode(r.direct.lastError) == protocol.CodeHolderUnreachable {
			r.client.markAbsent(r.direct.peer) // The next read then need not wait for this holder.
		}
		r.decoding = decoding
		r.finishOpen(decoding.getHeader(), nil)
	case protocol.CodeNotFound, protocol.CodeUnrecovered, protocol.CodeSuperseded: // A majority has given this answer.
		r.finishOpen(nil, err)
	default:
		r.decoderErr = err
		if r.holderErr != nil {
			r.reportFailures()
		}
	}
}

// reportFailures keeps the code of the holder's failure, which tells the caller whether waiting can help.
func (r *Read) reportFailures() {
	if r.decoderErr == nil {
		r.finishOpen(nil, r.holderErr)
		return
	}
	cause := ErrUndecodable
	if protocol.GetCode(r.decoderErr) == protocol.CodeCorrupt {
		cause = ErrWrongParity
	}
	r.finishOpen(nil, fmt.Errorf("%w; %w: %v", r.holderErr, cause, r.decoderErr)) //nolint:errorlint // Only holderErr may supply a code.
}

func (r *Read) finishOpen(header *protocol.ReadHeader, err error) {
	done := r.done
	r.done = nil
	r.lateTimer.Stop()
	if r.isLate {
		r.isLate = false
		r.client.lateDecodingCount--
	}
	if r.decoder != nil {
		r.decoder.stopDecoding()
		abandoned := r.direct
		r.replaceHolderRead(abandoned.retrier)
		r.direct.location = abandoned.location
		abandoned.cancelOpen()
	}
	done(header, err)
}

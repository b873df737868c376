package client

import "time"

// A slow body shows a slow holder or a slow reader, and decoding helps only with the former. A read therefore decodes
// on trial, and returns to its holder unless that is faster. Decoding moves up to eight times the bytes, so trials are rare.
const (
	// A rate is that of rateSampleDuration in which the reader has waited for its body.
	rateSampleDuration = 3 * time.Second
	// A trial needs a body below maxSlowBodyRate bytes per second, whose rest would take over minTrialGain.
	maxSlowBodyRate = 256 << 10
	minTrialGain    = 3 * rateSampleDuration
	// minDecodingSpeedup times the holder's rate passes the trial.
	minDecodingSpeedup = 2
	// A client starts no trial for maxTrialDuration beside a running one, and for failedTrialPause after one that has failed.
	maxTrialDuration = 5 * rateSampleDuration
	failedTrialPause = 5 * time.Minute
)

// bodySample is the progress of the current body since its last rate.
type bodySample struct {
	mayDecode    bool // The holder sends the body, and has reported a stripe.
	byteCount    int64
	waitDuration time.Duration
}

// sourceRates is what one sealedReader knows about the speed of its sources.
type sourceRates struct {
	bodySample
	holderRate  float64 // Positive during a trial.
	hasHadTrial bool
}

// recordProgress takes a Read of the body that has not ended it, and may replace that body.
func (r *sealedReader) recordProgress(byteCount int, waitDuration time.Duration) {
	rates := &r.rates
	rates.byteCount, rates.waitDuration = rates.byteCount+int64(byteCount), rates.waitDuration+waitDuration
	if rates.waitDuration < rateSampleDuration {
		return
	}
	rate := float64(max(rates.byteCount, 1)) / rates.waitDuration.Seconds()
	rates.byteCount, rates.waitDuration = 0, 0
	_, isDecoded := r.body.(*decodedBody)
	switch {
	case rates.holderRate == 0:
		if rates.mayDecode && !rates.hasHadTrial && rate < maxSlowBodyRate && float64(r.end-r.position) > rate*minTrialGain.Seconds() {
			r.beginDecodingTrial(rate)
		}
	case !isDecoded:
		r.endDecodingTrial(failedTrialPause)
	case rate < minDecodingSpeedup*rates.holderRate:
		r.endDecodingTrial(failedTrialPause)
		r.replaceBody(false)
	default:
		r.endDecodingTrial(0)
	}
}

func (r *sealedReader) beginDecodingTrial(holderRate float64) {
	now, next := time.Now(), r.client.nextDecodingTrialAt.Load()
	if next != nil && now.Before(*next) || r.client.isCongested() || !r.client.nextDecodingTrialAt.CompareAndSwap(next, new(now.Add(maxTrialDuration))) {
		return
	}
	if r.rates.hasHadTrial = true; r.isDecodable(r.ctx) {
		r.rates.holderRate = holderRate
		r.replaceBody(true)
	}
}

// endDecodingTrial does nothing unless this reader has a running trial.
func (r *sealedReader) endDecodingTrial(pause time.Duration) {
	if r.rates.holderRate > 0 {
		r.rates.holderRate = 0
		r.client.nextDecodingTrialAt.Store(new(time.Now().Add(pause)))
	}
}

// replaceBody gives the next request a deadline of its own, because the abandoned body had none.
func (r *sealedReader) replaceBody(isHolderSlow bool) {
	r.closeBody()
	r.startsNewCall = true
	r.client.session.RunEvent(func() { r.read.SetHolderSlow(isHolderSlow) })
}

package bandwidth

import (
	"time"

	"custody/internal/core/reactor"
)

// A stream that waits for the network may have a slow receiver, and then gains nothing if reads yield to it. Only a trial
// tells: reads yield for a period, and are then exempt for as long as the handoffs keep most of the rate that they reached.

const (
	// exemptionLifetime bounds the harm of a referenceRate that was taken while served bytes still left the kernel's buffers.
	exemptionLifetime = 20 * time.Second
	// An exemption ends when the handoffs deliver less than minReferenceShare of referenceRate in two windows in a row. One loss causes no deeper drop.
	minReferenceShare = 0.7
	// Reads below negligibleShare of the delivery rate do not compete with the handoffs: their effect is within the error of a window.
	negligibleShare = 0.1
)

// yieldBackoff is the least time for which reads yield, by the number of exemptions that have ended.
var yieldBackoff = reactor.Backoff{Min: 2 * windowDuration, Max: 32 * time.Second}

// contention decides whether reads yield to the handoffs that wait for the network.
type contention struct {
	congestedUntil reactor.Instant // See congestionLifetime.
	yieldsUntil    reactor.Instant
	exemptUntil    reactor.Instant // Zero while reads yield.
	exemptionCount int
	referenceRate  float64 // The last delivery rate with which reads did not compete.
	hasDropped     bool    // The delivery rate of the last window was too low.
}

// recordCongestion takes the observation that a late or evacuating stream waits for the network.
func (c *contention) recordCongestion(now reactor.Instant) {
	if now >= c.congestedUntil {
		*c = contention{yieldsUntil: now + yieldBackoff.Min}
	}
	c.congestedUntil = now + congestionLifetime
}

// recordWindow takes the rates of handoffs and of served bytes in the window that ends now, and the uplink's rate or 0.
// Handoffs that fill the uplink need no trial.
func (c *contention) recordWindow(now reactor.Instant, deliveryRate, servedRate, uplink float64) {
	isUplinkFull, hasDropped := uplink > 0 && deliveryRate >= slowShare*uplink, deliveryRate < minReferenceShare*c.referenceRate
	switch {
	case c.exemptUntil == 0 || isUplinkFull:
		isSteady := min(deliveryRate, c.referenceRate) > minReferenceShare*max(deliveryRate, c.referenceRate)
		c.exemptUntil = 0
		if now >= c.yieldsUntil && isSteady && !isUplinkFull {
			c.exemptUntil = now + exemptionLifetime
		}
		c.referenceRate = deliveryRate
	case servedRate <= negligibleShare*deliveryRate:
		c.referenceRate, c.exemptUntil, c.hasDropped = max(deliveryRate, minReferenceShare*c.referenceRate), now+exemptionLifetime, false
	case hasDropped && c.hasDropped || now >= c.exemptUntil:
		c.yieldsUntil, c.exemptUntil, c.hasDropped = now+yieldBackoff.GetDelay(c.exemptionCount), 0, false
		c.exemptionCount++
	default:
		c.hasDropped = hasDropped
	}
}

func (c *contention) isCongested(now reactor.Instant) bool { return now < c.congestedUntil }

func (c *contention) isExempt(now reactor.Instant) bool {
	return c.isCongested(now) && now < c.exemptUntil
}

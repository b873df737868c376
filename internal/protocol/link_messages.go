package protocol

import "time"

var linkRegistrations = []registration{
	register[MeasureMajorityDelay](85, RolePeer),
	register[MajorityDelay](86, noRoles),
	register[ProbeDelay](185, RolePeer),
	register[ProbeArrival](186, noRoles),
}

// MeasureMajorityDelay is a request of earlier releases. A peer decodes it, so that the connection stays open, and refuses it.
type MeasureMajorityDelay struct {
	Group GroupID
}

// MajorityDelay reserves the kind of the reply to MeasureMajorityDelay.
type MajorityDelay struct {
	Delay time.Duration
}

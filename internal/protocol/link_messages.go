package protocol

import "time"

var linkRegistrations = []registration{
	register[MeasureMajorityDelay](85, RolePeer),
	register[MajorityDelay](86, noRoles),
	register[ProbeDelay](185, RolePeer),
	register[ProbeArrival](186, noRoles),
}

// MeasureMajorityDelay makes a witness ping the other voters of a group for a few seconds. Only another witness of the group
// may send it. The reply comes at once: MajorityDelay, or CodeIneligible until enough pings have been sent.
type MeasureMajorityDelay struct {
	Group GroupID
}

// MajorityDelay is the mean round trip between a witness and the farthest voter that it needs for a majority.
type MajorityDelay struct {
	Delay time.Duration
}
